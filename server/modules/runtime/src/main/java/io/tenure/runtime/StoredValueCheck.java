package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.runtime.fields.StateEntry;
import io.tenure.runtime.outgoing.Outgoing;
import java.util.List;
import java.util.Optional;

/**
 * Says which stored values, pending messages and pending effects an application would refuse. It
 * reads them with the code that a host uses, and so runs the user's code. One thread may use it at
 * a time.
 */
public final class StoredValueCheck {
  private final Application application;

  /** An object's rows come together, so one is kept. Both are null at first. */
  private String surveyedObject;

  private FieldSurvey survey;

  public StoredValueCheck(Application application) {
    this.application = application;
  }

  /** For any row of the state of "type/name". It is empty if the code lacks that type. */
  public Optional<String> ofRow(String object, ByteString key, ByteString value) {
    Optional<String> refusal =
        typeOf(object)
            .flatMap(
                type ->
                    type instanceof ReloadableType java
                        ? ofJavaRow(java.present(), object, key, value)
                        : type.whyUnreadable(object, key, value));
    return refusal.map(
        why -> {
          String entry = StateEntry.of(key, value).key();
          return entry == null ? why : "at '" + Limits.shorten(entry) + "', " + why;
        });
  }

  private Optional<String> ofJavaRow(
      UserType type, String object, ByteString key, ByteString value) {
    Thread thread = Thread.currentThread();
    ClassLoader own = thread.getContextClassLoader();
    thread.setContextClassLoader(type.loader());
    try {
      if (!object.equals(surveyedObject)) {
        surveyedObject = object;
        survey = new FieldSurvey(type, object);
        if (survey.failure().isPresent()) {
          return Optional.of(
              "it cannot be checked, since its constructor threw " + survey.failure().get());
        }
      }
      return survey.fields.whyRefused(key, value);
    } finally {
      thread.setContextClassLoader(own);
    }
  }

  public Optional<String> ofMessage(String receiver, String method, ByteString json) {
    var arguments =
        new Arguments(
            json,
            false,
            Optional::empty,
            0,
            "",
            false,
            null,
            List.of(),
            Arguments.Reading.AS_STORED);
    Optional<ObjectType> type = typeOf(receiver).filter(it -> it.methods().contains(method));
    Optional<String> refusal =
        type.isEmpty()
            ? Optional.of("the code has no such method")
            : type.get().check(method, arguments).map(Outcome.BadArguments::detail);
    return refusal.map(why -> "its message '%s' to %s: %s".formatted(method, receiver, why));
  }

  /** Only an effect in Java can be read without being run. */
  public Optional<String> ofEffect(String object, Outgoing.Effect effect) {
    return typeOf(object).orElse(null) instanceof ReloadableType java
        ? java.present().effects().whyUnreadable(effect)
        : Optional.empty();
  }

  private Optional<ObjectType> typeOf(String object) {
    return application.type(object.substring(0, object.indexOf('/')));
  }
}
