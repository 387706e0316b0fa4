package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tenure.api.spi.ForgetfulJsonFactory;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.payload.BytesJson;
import java.util.EnumMap;
import java.util.Map;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

public final class Responses {
  public static final JsonMapper JSON =
      new JsonMapper(
          new ForgetfulJsonFactory(
              JsonFactory.builder().disable(JsonFactory.Feature.CHARSET_DETECTION).build()));

  private static final Map<Code, byte[]> FIRST_LINES = new EnumMap<>(Code.class);

  static {
    for (Code code : Code.values()) {
      String type = code == Code.OK ? "application/json" : "application/problem+json";
      String lines =
          EncodedResponse.firstLines(code.httpStatus, type)
              + (code.isRetryable() ? "retry-after: 1\r\n" : "")
              + (code == Code.UNAUTHENTICATED ? "www-authenticate: Bearer\r\n" : "")
              + (code == Code.NOT_READ_ONLY ? "allow: POST\r\n" : "");
      FIRST_LINES.put(code, EncodedResponse.bytesOf(lines));
    }
  }

  /** Encoded once, since under a flood it is most of what an edge says. */
  private static final ByteString SHED = encode(Result.SHED);

  /** For an origin that is allowed. Browsers keep this answer for two hours at most. */
  static final EncodedResponse PREFLIGHT =
      EncodedResponse.of(
          EncodedResponse.firstLines(200, "text/plain")
              + "access-control-allow-private-network: true\r\n"
              + "access-control-max-age: 7200\r\n",
          new byte[0]);

  /** RFC 9457, with some more members. */
  record Problem(
      String type,
      String title,
      int status,
      String detail,
      String code,
      boolean retryable,
      String applied,
      @JsonInclude(JsonInclude.Include.NON_NULL) Rejection rejection) {}

  /** What an object says of its refusal, for the caller's program. */
  record Rejection(String code, @JsonRawValue String data) {}

  private Responses() {}

  static EncodedResponse of(Result result) {
    ByteString body =
        result.code() == Code.OK ? BytesJson.unmarked(result.value()) : problem(result);
    return EncodedResponse.of(FIRST_LINES.get(result.code()), result, body);
  }

  static ByteString problem(Result result) {
    return isShed(result) ? SHED : encode(result);
  }

  private static boolean isShed(Result result) {
    return result.code() == Code.OVERLOADED && result.equals(Result.SHED);
  }

  private static ByteString encode(Result result) {
    Code code = result.code();
    Result.Explanation why = result.explanation();
    var problem =
        new Problem(
            "about:blank",
            HttpResponseStatus.valueOf(code.httpStatus).reasonPhrase(),
            code.httpStatus,
            why.detail(),
            code.word,
            code.isRetryable(),
            result.mayHaveApplied() ? "unknown" : "no",
            why.objectsCode().isEmpty() ? null : new Rejection(why.objectsCode(), why.data()));
    return UnsafeByteOperations.unsafeWrap(JSON.writeValueAsBytes(problem));
  }

  static EncodedResponse json(Object value) {
    ByteString body = UnsafeByteOperations.unsafeWrap(JSON.writeValueAsBytes(value));
    return new EncodedResponse(FIRST_LINES.get(Code.OK), "", 0, /* hasLength= */ true, body);
  }

  static EncodedResponse text(int status, String text) {
    return EncodedResponse.of(
        EncodedResponse.firstLines(status, "text/plain; version=0.0.4; charset=utf-8"),
        text.getBytes(UTF_8));
  }
}
