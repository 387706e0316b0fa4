package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.runtime.openapi.OpenApiDocument;
import java.util.Optional;
import java.util.Set;

/**
 * A built-in type whose one method describes the application. An edge has no object code, so it
 * gets the description from a host, by a read that is routed, limited and retried like any other.
 */
public final class ApplicationDescription implements ObjectType {
  /** No class can have this type name, because of its dot. */
  public static final String TYPE = ".application";

  private static final Set<String> METHODS = Set.of("openapi");

  private final Application application;

  public ApplicationDescription(Application application) {
    this.application = application;
  }

  @Override
  public Set<String> methods() {
    return METHODS;
  }

  @Override
  public Set<String> readOnlyMethods() {
    return METHODS;
  }

  @Override
  public Optional<Outcome.BadArguments> check(String method, Arguments arguments) {
    return Optional.empty();
  }

  @Override
  public Instance newInstance(String object) {
    return (_, _, _) ->
        new Outcome.Returned(
            ByteString.copyFromUtf8(
                OpenApiDocument.of(application.classes(), application.scripts())));
  }
}
