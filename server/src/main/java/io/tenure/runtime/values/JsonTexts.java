package io.tenure.runtime.values;

import io.tenure.api.Json;
import io.tenure.api.spi.JsonMapping;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import tools.jackson.databind.JsonNode;

/** Values that are JSON themselves, and so are stored as their text. */
final class JsonTexts {
  /** It checks nothing, and so is not for an object's author. */
  private static final MethodHandle NEW_JSON = jsonConstructor();

  private JsonTexts() {}

  /** Wraps text that is known to be valid, compact JSON, without parsing it. */
  static Json trusted(String text) {
    try {
      return (Json) NEW_JSON.invokeExact(text);
    } catch (Error e) {
      throw e;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** A tree may hold what JSON text cannot, such as NaN, bytes or a Java object. */
  static String textOf(JsonNode tree) {
    String text = JsonMapping.VALUES.writeValueAsString(tree);
    if (!tree.equals(JsonTexts::compareLeaves, tree(text))) {
      throw new UnfitValue("this JsonNode holds something that is not JSON");
    }
    return text;
  }

  static JsonNode tree(String text) {
    return JsonMapping.VALUES.readTree(text);
  }

  private static int compareLeaves(JsonNode one, JsonNode other) {
    if (one.isNumber() && other.isNumber()) {
      return new BigDecimal(one.toString()).compareTo(new BigDecimal(other.toString()));
    }
    return one.equals(other) ? 0 : 1;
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
