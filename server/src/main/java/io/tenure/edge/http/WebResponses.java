package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.payload.WebAnswer;
import io.tenure.payload.WebCalls;
import io.tenure.payload.WebHeader;
import java.util.LinkedHashSet;
import java.util.Set;

/** Sends what an object's HTTP handler has answered. */
final class WebResponses {
  /**
   * Objects serve from the console's origin, and may serve what a user has uploaded. The sandbox
   * gives such a page an origin of its own, so it cannot read the console's storage or window, and
   * its requests count as a foreign page's. A handler's own policy can only add to this.
   */
  private static final String OWN_LINES =
      """
      content-security-policy: sandbox allow-scripts allow-forms allow-modals allow-popups allow-downloads\r
      x-content-type-options: nosniff\r
      Tenure-Handled: true\r
      """;

  private static final ByteString MALFORMED =
      ByteString.copyFromUtf8("the object's response is malformed");

  private WebResponses() {}

  /**
   * The host has checked the response, but a line break here would be too costly to take on trust.
   */
  static void send(Result result, HttpConnection client) {
    WebCalls.answerIn(result.value())
        .ifPresentOrElse(
            answer -> send(answer, result, client),
            () ->
                client.answer(
                    new Result(Code.OBJECT_FAILED, MALFORMED, "", 0, result.mayHaveApplied())));
  }

  private static void send(WebAnswer answer, Result result, HttpConnection client) {
    var lines =
        new StringBuilder("HTTP/1.1 " + HttpResponseStatus.valueOf(answer.getStatus()) + "\r\n");
    lines.append(OWN_LINES);
    Set<String> names = new LinkedHashSet<>(Set.of("tenure-handled"));
    for (WebHeader header : answer.getHeadersList()) {
      names.add(header.getName());
      lines.append(header.getName()).append(": ");
      lines.append(header.getValueBytes().toString(ISO_8859_1)).append("\r\n");
    }
    lines.append("access-control-expose-headers: ").append(String.join(", ", names)).append("\r\n");
    if (!names.contains("cache-control")) {
      lines.append("cache-control: no-store\r\n");
    }
    boolean hasBody = !WebCalls.hasNoBody(answer.getStatus());
    client.answer(
        result,
        new EncodedResponse(
            EncodedResponse.bytesOf(lines.toString()),
            result.owner(),
            result.epoch(),
            /* hasLength= */ hasBody,
            hasBody ? answer.getBody() : ByteString.EMPTY));
  }
}
