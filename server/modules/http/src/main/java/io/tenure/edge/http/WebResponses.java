package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tenure.edge.Code;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.payload.ServerSentEvents.EventId;
import io.tenure.payload.WebAnswer;
import io.tenure.payload.WebCalls;
import io.tenure.payload.WebHeader;
import io.tenure.security.tokens.AccessToken;
import io.tenure.wire.CallerInfo;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Sends what an object's HTTP handler has answered to one request.
 *
 * @param token null for a stranger, and on an edge that asks for none
 */
record WebResponses(
    Lane edge,
    HttpConnection client,
    String object,
    boolean isHttp10,
    boolean isByFetch,
    String lastEventId,
    AccessToken token,
    CallerInfo caller) {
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

  /**
   * The host has checked the response, but a line break here would be too costly to take on trust.
   */
  void send(Result result, AccessControl access) {
    WebCalls.answerIn(result.value())
        .ifPresentOrElse(
            answer -> send(answer, result, access),
            () ->
                client.answer(
                    new Result(Code.OBJECT_FAILED, MALFORMED, "", 0, result.mayHaveApplied())));
  }

  private void send(WebAnswer answer, Result result, AccessControl access) {
    var status = HttpResponseStatus.valueOf(answer.getStatus());
    // Fetch would turn this status into a network error, which shows nothing of the response.
    boolean isInHeader =
        isByFetch && status.equals(HttpResponseStatus.PROXY_AUTHENTICATION_REQUIRED);
    var lines =
        new StringBuilder(
            "HTTP/1.1 " + (isInHeader ? HttpResponseStatus.FORBIDDEN : status) + "\r\n");
    lines.append(OWN_LINES);
    Set<String> names = new LinkedHashSet<>(Set.of("tenure-handled"));
    if (isInHeader) {
      names.add("tenure-status");
      lines.append("Tenure-Status: ").append(status.code()).append("\r\n");
    }
    for (WebHeader header : answer.getHeadersList()) {
      names.add(header.getName());
      lines.append(header.getName()).append(": ");
      lines.append(header.getValueBytes().toString(ISO_8859_1)).append("\r\n");
    }
    lines.append("access-control-expose-headers: ").append(String.join(", ", names)).append("\r\n");
    if (!names.contains("cache-control")) {
      lines.append("cache-control: no-store\r\n");
    }
    boolean hasLength = !WebCalls.hasNoBody(answer.getStatus()) && !WebCalls.isStreamed(answer);
    var response =
        new EncodedResponse(
            EncodedResponse.bytesOf(lines.toString()),
            result.owner(),
            result.epoch(),
            hasLength,
            hasLength ? answer.getBody() : ByteString.EMPTY);
    if (!WebCalls.isStreamed(answer) || !client.wantsBody()) {
      client.answer(result, response);
    } else if (answer.hasStreamedEffect()) {
      new EffectResponse(client, response, isHttp10, answer.getStreamedEffect(), result)
          .join(edge, object, OptionalLong.empty());
    } else {
      sendEvents(
          response,
          EventId.in(lastEventId).orElse(EventId.of(answer.getEventsAfter(), edge.generation())),
          result,
          access);
    }
  }

  private void sendEvents(
      EncodedResponse head, EventId after, Result result, AccessControl access) {
    try {
      SocketSession session =
          access.sessionFor(token, caller, object, client.channel(), client.routes.crypto);
      new EventsResponse(client, head, isHttp10, edge, after, session)
          .join(edge, object, OptionalLong.of(after.number()));
    } catch (Refusal refusal) {
      Result why = refusal.result();
      client.answer(new Result(why.code(), why.value(), "", 0, result.mayHaveApplied()));
    }
  }
}
