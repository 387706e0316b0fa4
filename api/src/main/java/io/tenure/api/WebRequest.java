package io.tenure.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.spi.ExactNumberParser;
import io.tenure.api.spi.GetterMarks;
import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.SurrogateEscapes;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/** An HTTP request for {@link DurableObject#onRequest}. It is immutable. */
public final class WebRequest {
  private final String method;
  private final String path;
  private final String query;
  private final List<Map.Entry<String, String>> headers;
  private final byte[] body;

  private WebRequest(
      String method,
      String path,
      String query,
      List<Map.Entry<String, String>> headers,
      byte[] body) {
    this.method = method;
    this.path = path;
    this.query = query;
    this.headers = headers;
    this.body = body;
  }

  /** A request without headers or a body, as in {@code of("GET", "/files/a.txt?version=2")}. */
  public static WebRequest of(String method, String target) {
    if (!target.startsWith("/")) {
      throw new IllegalArgumentException("a request's path starts with a slash");
    }
    String[] parts = target.split("\\?", 2);
    return new WebRequest(
        method, parts[0], parts.length > 1 ? parts[1] : "", List.of(), new byte[0]);
  }

  /** A copy with one more header. */
  public WebRequest withHeader(String name, String value) {
    return new WebRequest(method, path, query, WebHeaders.plus(headers, name, value), body);
  }

  /** A copy with this body. */
  public WebRequest withBody(byte[] bytes) {
    return new WebRequest(method, path, query, headers, bytes.clone());
  }

  /** A copy with this body, in UTF-8. */
  public WebRequest withBody(String text) {
    return withBody(text.getBytes(UTF_8));
  }

  /** Such as {@code "POST"}. A {@code HEAD} arrives as a {@code GET}, and its body is dropped. */
  public String method() {
    return method;
  }

  /** What follows the object's name in the URL, still percent-encoded. It starts with a slash. */
  public String path() {
    return path;
  }

  /** The parts of the path between its slashes, decoded. The path {@code "/"} has none. */
  public List<String> segments() {
    return path.equals("/")
        ? List.of()
        : Stream.of(path.substring(1).split("/", -1))
            .map(it -> decode(it.replace("+", "%2B")))
            .toList();
  }

  /** What follows the question mark in the URL, as it was sent. It is empty if there is none. */
  public String query() {
    return query;
  }

  /** The first value of this parameter in the query, decoded. */
  public Optional<String> parameter(String name) {
    return valueIn(query, name);
  }

  /** The first value of this field, if the body is {@code application/x-www-form-urlencoded}. */
  public Optional<String> formField(String name) {
    return valueIn(text(), name);
  }

  /** The first value of this header. Its name may be in any case. */
  public Optional<String> header(String name) {
    return WebHeaders.first(headers, name);
  }

  /** All headers in their order, with names in lower case. */
  public List<Map.Entry<String, String>> headers() {
    return headers;
  }

  /** A copy of the body, byte for byte as it was sent. */
  public byte[] body() {
    return body.clone();
  }

  /**
   * The body, read as UTF-8.
   *
   * @throws Rejected with the code {@code bad_body}, if it is not UTF-8
   */
  public String text() {
    return utf8(body, "bad_body", "the body is not UTF-8");
  }

  /**
   * The body, read as JSON by the rules for a method's arguments. But members that the type lacks
   * are left out, since a webhook's sender may add some at any time.
   *
   * @throws Rejected with the code {@code bad_body}, if it is no JSON or does not fit the type
   */
  public <T> T json(Class<T> type) {
    String json = SurrogateEscapes.resolve(text().replaceFirst("^\uFEFF", ""));
    ObjectReader reader =
        JsonMapping.ARGUMENTS
            .readerFor(type)
            .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    String reason = "it is null";
    try (JsonParser in =
        new ExactNumberParser(
            reader.createParser(json),
            /* mayRoundFractions= */ true,
            new GetterMarks(() -> json))) {
      T value = reader.readValue(in);
      if (value != null || type == Json.class) {
        return value;
      }
    } catch (JacksonException e) {
      reason = e.getOriginalMessage();
    } catch (IllegalArgumentException e) {
      reason = e.getMessage();
    }
    throw new Rejected(
        "bad_body", "the body is no JSON for a " + type.getSimpleName() + ": " + reason);
  }

  /** A lenient decoder would give different bytes the same text. */
  private static String utf8(byte[] bytes, String code, String refusal) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw new Rejected(code, refusal);
    }
  }

  private static Optional<String> valueIn(String pairs, String name) {
    return Stream.of(pairs.split("&", -1))
        .map(pair -> pair.split("=", 2))
        .filter(pair -> decode(pair[0]).equals(name))
        .map(pair -> pair.length > 1 ? decode(pair[1]) : "")
        .findFirst();
  }

  private static String decode(String encoded) {
    try {
      // ISO 8859-1 has one character for each byte, and so changes none.
      String bytes = URLDecoder.decode(new String(encoded.getBytes(UTF_8), ISO_8859_1), ISO_8859_1);
      return utf8(bytes.getBytes(ISO_8859_1), "bad_escape", "the request's escapes are not UTF-8");
    } catch (IllegalArgumentException _) {
      throw new Rejected("bad_escape", "the request has a malformed percent escape");
    }
  }

  /** The query and the headers may hold secrets, so they are not shown. */
  @Override
  public String toString() {
    return method + " " + path;
  }
}
