package io.tenure.edge.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.tenure.edge.Result;
import io.tenure.payload.ServerSentEvents;

/**
 * An {@code EventSource} gives up for good on any status but 200, and connects again after a stream
 * that has ended. So a refusal that will pass is told to one that resumes as an empty stream.
 */
final class Reconnections {
  private static final String EVENT_STREAM = "text/event-stream";
  private static final EncodedResponse TRY_AGAIN =
      EncodedResponse.of(
          EncodedResponse.firstLines(200, EVENT_STREAM), ServerSentEvents.KEEP_ALIVE);

  private Reconnections() {}

  static boolean isOne(HttpRequest request) {
    return request.method().equals(HttpMethod.GET)
        && request.uri().startsWith(WebRoute.PREFIX)
        && request.headers().contains("last-event-id")
        && request.headers().contains(HttpHeaderNames.ACCEPT, EVENT_STREAM, true);
  }

  static EncodedResponse responseTo(Result result) {
    return result.code().isRetryable() ? TRY_AGAIN : Responses.of(result);
  }
}
