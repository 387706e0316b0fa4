package io.tenure.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.spi.JsonMapping;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** What {@link DurableObject#onRequest} answers. It is immutable. A status is from 200 to 599. */
public final class WebResponse {
  private static final Pattern UNFIT_FOR_URL = Pattern.compile("[^!-~]+");

  private final int status;
  private final List<Map.Entry<String, String>> headers;
  private final byte[] body;

  /** Null unless the body is streamed. Then it is an effect's key, or the number of an event. */
  private final Object source;

  private WebResponse(int status, List<Map.Entry<String, String>> headers, byte[] body) {
    this(status, headers, body, null);
  }

  private WebResponse(
      int status, List<Map.Entry<String, String>> headers, byte[] body, Object source) {
    this.source = source;
    this.status = status;
    this.headers = headers;
    this.body = body;
  }

  /** A response without a body. */
  public static WebResponse empty(int status) {
    return new WebResponse(status, List.of(), new byte[0]);
  }

  /** Plain text, in UTF-8. */
  public static WebResponse text(int status, String text) {
    return owning(status, "text/plain; charset=utf-8", text.getBytes(UTF_8));
  }

  /** The JSON that a caller would get for this value. */
  public static WebResponse json(int status, Object value) {
    return owning(status, "application/json", JsonMapping.VALUES.writeValueAsBytes(value));
  }

  /** Any body of up to 16 MiB. */
  public static WebResponse bytes(int status, String contentType, byte[] body) {
    return owning(status, contentType, body.clone());
  }

  /**
   * The object's events after this one, as server-sent events, for as long as the client listens. A
   * client that sends {@code Last-Event-ID} resumes from there instead.
   */
  public static WebResponse events(long after) {
    if (after < 0) {
      throw new IllegalArgumentException("an event's number is not negative");
    }
    return streaming("text/event-stream", after);
  }

  static WebResponse streaming(String contentType, Object source) {
    return new WebResponse(
        200, List.of(Map.entry("content-type", contentType)), new byte[0], source);
  }

  private static WebResponse owning(int status, String contentType, byte[] body) {
    return new WebResponse(status, List.of(Map.entry("content-type", contentType)), body);
  }

  /** Status 303. Spaces, control characters and all beyond ASCII are percent-encoded. */
  public static WebResponse redirect(String url) {
    return empty(303)
        .withHeader("location", UNFIT_FOR_URL.matcher(url).replaceAll(it -> encode(it.group())));
  }

  /**
   * A copy in which the header has this value. It is sent as UTF-8. A line break or another control
   * character in it fails the turn, and so does a header that only Tenure may set.
   */
  public WebResponse withHeader(String name, String value) {
    return new WebResponse(
        status, WebHeaders.plus(WebHeaders.minus(headers, name), name, value), body, source);
  }

  /** A copy that a browser saves under this name, which may be any text. */
  public WebResponse asAttachment(String fileName) {
    String plainName = fileName.replaceAll("[^\\w .()-]", "_");
    return withHeader(
        "content-disposition",
        "attachment; filename=\"%s\"; filename*=UTF-8''%s".formatted(plainName, encode(fileName)));
  }

  public int status() {
    return status;
  }

  /** The value of this header. Its name may be in any case. */
  public Optional<String> header(String name) {
    return WebHeaders.first(headers, name);
  }

  /** All headers, with names in lower case. */
  public List<Map.Entry<String, String>> headers() {
    return headers;
  }

  /** The key of the effect that writes the body, if one does. */
  public Optional<String> streamedEffect() {
    return source instanceof String key ? Optional.of(key) : Optional.empty();
  }

  /** The number that was given to {@link #events}, if that has made this response. */
  public OptionalLong eventsAfter() {
    return source instanceof Long after ? OptionalLong.of(after) : OptionalLong.empty();
  }

  /** A copy of the body. */
  public byte[] body() {
    return body.clone();
  }

  /** The body, read as UTF-8. */
  public String bodyText() {
    return new String(body, UTF_8);
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20").replace("*", "%2A");
  }

  @Override
  public String toString() {
    return "status " + status + " with " + body.length + " bytes";
  }
}
