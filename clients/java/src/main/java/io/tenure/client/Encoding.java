package io.tenure.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.SurrogateEscapes;
import java.lang.reflect.Type;
import java.net.URLEncoder;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.json.JsonMapper;

/** How names, arguments and results are written in requests and answers. */
final class Encoding {
  /**
   * It maps as a host does, but ignores unknown members, so that an object can gain some before its
   * callers do.
   */
  static final JsonMapper JSON =
      JsonMapping.VALUES
          .rebuild()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  private static final Pattern NOT_IN_URL = Pattern.compile("[^\\w.~!$&'()*+,;=:@/?%-]+");

  private Encoding() {}

  static String inUrl(String text) {
    // The encoder would write a lone surrogate as "?", and so name another object.
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("this is not valid Unicode: " + text);
    }
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /** The JDK would write any other character as "?", and so make two values one. */
  static String inHeader(String name, String value) {
    if (!value.chars().allMatch(it -> it == '\t' || (it >= ' ' && it <= '~'))) {
      throw new IllegalArgumentException("the header " + name + " may have only ASCII characters");
    }
    return value;
  }

  /** The JDK would also drop the spaces around a key. */
  static String asKey(String key) {
    if (key.isEmpty() || !key.chars().allMatch(it -> it > ' ' && it <= '~')) {
      throw new IllegalArgumentException("an idempotency key is 1 to 128 visible ASCII characters");
    }
    return key;
  }

  /** Escapes what a URL may not hold, in a path or a query that may have escapes already. */
  static String withEscapes(String part) {
    return NOT_IN_URL.matcher(part).replaceAll(match -> inUrl(match.group()));
  }

  static String asJson(Object value) {
    // Writing bytes rather than characters escapes lone surrogates, which UTF-8 cannot carry.
    return new String(JSON.writeValueAsBytes(value), UTF_8);
  }

  static String asBody(Object arguments) {
    String body = asJson(arguments);
    if (!body.startsWith("{")) {
      throw new IllegalArgumentException("arguments go by name, so give a map or a record");
    }
    return body;
  }

  @SuppressWarnings("TypeParameterUnusedInFormals")
  static <T> T decode(String json, Type type) {
    JavaType wanted = JSON.constructType(type);
    try {
      boolean isIgnored = wanted.hasRawClass(void.class) || wanted.hasRawClass(Void.class);
      return isIgnored ? null : JSON.readValue(SurrogateEscapes.resolve(json), wanted);
    } catch (JacksonException e) {
      throw new IllegalStateException(
          "the object sent a value, but it is not a " + wanted.toCanonical(), e);
    }
  }
}
