package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import io.tenure.edge.Code;
import io.tenure.fuzz.StrictJson;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Reads all that a server sent, with no help from Netty, and holds it to the contract. */
final class Downstream {
  private static final Pattern STATUS_LINE = Pattern.compile("HTTP/1\\.1 [1-5]\\d\\d [ -~]+");
  private static final Pattern HEADER = Pattern.compile("[A-Za-z-]+: [ -~]*");
  private static final int TEXT = 0x81;
  private static final int CLOSE = 0x88;
  private static final int PONG = 0x8a;

  private final ByteBuffer in;
  private int responses;
  private boolean upgraded;
  private int answers;
  private long lastEvent = -1;
  private boolean closing;

  Downstream(byte[] bytes, List<HttpMethod> requests) {
    in = ByteBuffer.wrap(bytes);
    while (in.hasRemaining()) {
      if (upgraded) {
        readFrame();
      } else {
        assertThat(responses).as("responses before one more").isLessThan(requests.size());
        readResponse(requests.get(responses));
      }
    }
  }

  int responses() {
    return responses;
  }

  boolean wasUpgraded() {
    return upgraded;
  }

  /** Results and errors that came down a socket. */
  int answers() {
    return answers;
  }

  boolean isClosing() {
    return closing;
  }

  private void readResponse(HttpMethod method) {
    String statusLine = line();
    assertThat(statusLine).matches(STATUS_LINE);
    int status = Integer.parseInt(statusLine.split(" ", -1)[1]);
    Map<String, String> headers = new HashMap<>();
    for (String line = line(); !line.isEmpty(); line = line()) {
      assertThat(line).matches(HEADER);
      String[] parts = line.split(": ", 2);
      assertThat(headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1])).isNull();
    }
    upgraded = status == 101;
    if (status < 200) {
      return;
    }
    responses++;
    String type = headers.get("content-type");
    assertThat(type).as(statusLine).isNotNull();
    assertThat(type.equals("application/problem+json")).as(statusLine).isEqualTo(status != 200);
    if (method.equals(HttpMethod.HEAD)) {
      return;
    }
    byte[] body = take(Integer.parseInt(headers.get("content-length")));
    if (status != 200) {
      Code code = checkProblem(json(body));
      assertThat(status).isEqualTo(code.httpStatus);
      assertThat(headers.containsKey("retry-after")).isEqualTo(code.isRetryable());
    } else if (!type.startsWith("text/plain")) {
      json(body);
    }
  }

  private static Code checkProblem(JsonNode problem) {
    Code code = Code.valueOf(problem.required("code").stringValue().toUpperCase(Locale.ROOT));
    assertThat(problem.required("status").intValue()).isEqualTo(code.httpStatus);
    assertThat(problem.required("retryable").booleanValue()).isEqualTo(code.isRetryable());
    assertThat(problem.required("applied").stringValue()).isEqualTo("no");
    assertThat(problem.required("detail").stringValue()).isNotEmpty();
    assertThat(code.httpStatus).as("on a healthy node: %s", problem).isLessThan(500);
    return code;
  }

  private void readFrame() {
    assertThat(closing).as("a frame after the close").isFalse();
    int kind = Byte.toUnsignedInt(in.get());
    int length = in.get();
    assertThat(length).as("a length with no mask").isNotNegative();
    length = length < 126 ? length : length == 126 ? in.getChar() : Math.toIntExact(in.getLong());
    byte[] payload = take(length);
    assertThat(kind).isIn(TEXT, CLOSE, PONG);
    closing = kind == CLOSE;
    if (kind == TEXT) {
      checkMessage(json(payload));
    } else {
      assertThat(length).as("the length of a control frame").isLessThan(126);
    }
  }

  private void checkMessage(JsonNode message) {
    String kind = message.required("t").stringValue();
    assertThat(kind.equals("hello")).as("hello is first, and only first").isEqualTo(lastEvent < 0);
    switch (kind) {
      case "hello", "reset" -> lastEvent = message.required("seq").longValue();
      case "event" -> {
        assertThat(message.required("seq").longValue()).isEqualTo(++lastEvent);
        assertThat(message.propertyNames()).containsExactly("t", "seq", "data");
      }
      case "presence" -> assertThat(message.propertyNames()).containsExactly("t", "count", "peers");
      case "changes" ->
          assertThat(message.propertyNames()).containsExactly("t", "count", "changed", "gone");
      case "pong" -> answers++;
      case "result" -> {
        answers++;
        assertThat(message.propertyNames()).containsExactly("t", "id", "value");
      }
      case "error" -> {
        answers++;
        assertThat(message.propertyNames()).containsExactly("t", "id", "error");
        checkProblem(message.get("error"));
      }
      default -> throw new AssertionError("an unknown message: " + message);
    }
  }

  /** An escaped lone surrogate is JSON anywhere, but Jackson refuses one in a member's name. */
  private static JsonNode json(byte[] text) {
    String tamed = new String(text, ISO_8859_1).replace("\\uD", "\\uE");
    return StrictJson.require(tamed.getBytes(ISO_8859_1));
  }

  private String line() {
    var line = new StringBuilder();
    for (byte next = in.get(); next != '\r'; next = in.get()) {
      line.append((char) next);
    }
    assertThat(new String(take(1), ISO_8859_1)).isEqualTo("\n");
    return line.toString();
  }

  private byte[] take(int length) {
    assertThat(in.remaining()).as("bytes that are left").isGreaterThanOrEqualTo(length);
    var bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }
}
