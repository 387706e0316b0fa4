package io.tenure.http;

import static io.netty.handler.codec.http.HttpHeaderNames.ALLOW;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderNames.RETRY_AFTER;
import static io.netty.handler.codec.http.HttpHeaderValues.APPLICATION_JSON;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import tools.jackson.databind.json.JsonMapper;

final class Responses {
  static final JsonMapper JSON = new JsonMapper();

  private static final AsciiString OWNER = AsciiString.cached("Tenure-Owner");
  private static final AsciiString EPOCH = AsciiString.cached("Tenure-Epoch");

  /** Encoded once, since under a flood it is most of what an edge says. */
  private static final byte[] SHED = encode(Result.SHED);

  /** RFC 9457, with three more members. */
  record Problem(
      String type,
      String title,
      int status,
      String detail,
      String code,
      boolean retryable,
      String applied) {}

  private Responses() {}

  static FullHttpResponse of(Result result) {
    Code code = result.code();
    FullHttpResponse response =
        code == Code.OK
            ? response(code.httpStatus, APPLICATION_JSON, result.value().toByteArray())
            : response(code.httpStatus, "application/problem+json", problem(result));
    if (code.isRetryable()) {
      response.headers().set(RETRY_AFTER, "1");
    } else if (code == Code.NOT_READ_ONLY) {
      response.headers().set(ALLOW, "POST");
    }
    if (!result.owner().isEmpty()) {
      response.headers().add(OWNER, result.owner()).add(EPOCH, Long.toString(result.epoch()));
    }
    return response;
  }

  static byte[] problem(Result result) {
    return result.equals(Result.SHED) ? SHED : encode(result);
  }

  private static byte[] encode(Result result) {
    Code code = result.code();
    return JSON.writeValueAsBytes(
        new Problem(
            "about:blank",
            HttpResponseStatus.valueOf(code.httpStatus).reasonPhrase(),
            code.httpStatus,
            result.value().toStringUtf8(),
            code.word,
            code.isRetryable(),
            result.mayHaveApplied() ? "unknown" : "no"));
  }

  static FullHttpResponse json(Object value) {
    return response(200, APPLICATION_JSON, JSON.writeValueAsBytes(value));
  }

  static FullHttpResponse text(int status, String text) {
    return response(status, "text/plain; version=0.0.4; charset=utf-8", text.getBytes(UTF_8));
  }

  private static FullHttpResponse response(int status, CharSequence type, byte[] body) {
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
    response.headers().add(CONTENT_TYPE, type).addInt(CONTENT_LENGTH, body.length);
    return response;
  }
}
