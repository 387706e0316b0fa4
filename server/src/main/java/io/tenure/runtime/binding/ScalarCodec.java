package io.tenure.runtime.binding;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/** Types whose stored JSON can be read without a parser, and gives just what a parser would. */
enum ScalarCodec {
  NONE,
  LONG,

  /** What was stored is valid and compact already, whichever type wrote it. */
  JSON;

  /** Any number of so many digits fits. */
  private static final int MOST_DIGITS = 18;

  private static final ByteString NULL = ByteString.copyFromUtf8("null");

  /** It checks nothing, and so is not for an object's author. */
  private static final MethodHandle NEW_JSON = jsonConstructor();

  static ScalarCodec of(Class<?> type) {
    return type == Long.class || type == long.class ? LONG : type == Json.class ? JSON : NONE;
  }

  /** Returns null if it takes a parser after all. */
  Object decode(ByteString stored) {
    return switch (this) {
      case NONE -> null;
      case LONG -> stored.size() > MOST_DIGITS ? null : digits(stored);
      case JSON -> stored.equals(NULL) ? null : json(stored.toStringUtf8());
    };
  }

  private static Long digits(ByteString text) {
    long number = 0;
    for (int i = 0; i < text.size(); i++) {
      int digit = text.byteAt(i) - '0';
      if (digit < 0 || digit > 9) {
        return null;
      }
      number = 10 * number + digit;
    }
    return number;
  }

  private static Json json(String text) {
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
