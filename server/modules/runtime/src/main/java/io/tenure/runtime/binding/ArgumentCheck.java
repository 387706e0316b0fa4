package io.tenure.runtime.binding;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.KotlinParameters;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Arguments.Reading;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JavaType;

/**
 * Tells a sender whether its own jar's version of a method would take some arguments. If it would,
 * and the receiver does not, then their jars differ. This may run the user's code.
 */
public final class ArgumentCheck {
  private final Binder binder;

  public ArgumentCheck(Method method, List<String> names, List<JavaType> types) {
    binder =
        new Binder(UserParameter.allOf(names, types, KotlinParameters.of(method).orElse(null)));
  }

  /** Why the arguments would be refused, if they would. */
  public Optional<RuntimeException> refusalOf(ByteString json, Reading reading) {
    try {
      binder.bind(
          new Arguments(json, false, Optional::empty, 0, "", false, null, List.of(), reading));
      return Optional.empty();
    } catch (RuntimeException refusal) {
      return Optional.of(refusal);
    }
  }
}
