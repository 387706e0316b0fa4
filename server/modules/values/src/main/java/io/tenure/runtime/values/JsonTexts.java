package io.tenure.runtime.values;

import io.tenure.api.Json;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/** Values that are JSON themselves, and so are stored as their text. */
public final class JsonTexts {
  /** It checks nothing, and so is not for an object's author. */
  private static final MethodHandle NEW_JSON = jsonConstructor();

  private JsonTexts() {}

  /** Wraps text that is known to be valid, compact JSON, without parsing it. */
  public static Json trusted(String text) {
    try {
      return (Json) NEW_JSON.invokeExact(text);
    } catch (Error e) {
      throw e;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private static MethodHandle jsonConstructor() {
    try {
      return MethodHandles.privateLookupIn(Json.class, MethodHandles.lookup())
          .findConstructor(Json.class, MethodType.methodType(void.class, String.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the API does not match the server", e);
    }
  }
}
