package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;

/**
 * Refuses a request whose path was changed on its way.
 *
 * <p>Some proxies decode a path, merge its slashes and resolve its dots. A call to the object
 * {@code ann/../bob} then arrives as a call to {@code bob}. So a client repeats any path that is at
 * risk where proxies leave it alone: in the header {@code Tenure-Path}, or as a subprotocol if it
 * cannot give a WebSocket headers. The copy is only compared and never followed, because that would
 * let a client get round the rules that a proxy has for paths.
 */
final class SentPath {
  private static final AsciiString HEADER = AsciiString.cached("tenure-path");

  /** A subprotocol cannot hold a slash, so the path after this is percent-encoded once more. */
  private static final String SUBPROTOCOL_PREFIX = "path.";

  /** No route has as many. The rest of a longer path is compared in one piece. */
  private static final int MOST_SEGMENTS = 16;

  private SentPath() {}

  static void check(HttpRequest request, String arrived) throws Refusal {
    String sent = sentWith(request);
    if (sent != null && !sent.equals(arrived) && !meanTheSame(sent, arrived)) {
      throw Refusal.badRequest(
          "a proxy has changed this request's path, so that it could reach another object. Have"
              + " the proxy pass paths on as they are; in nginx, give proxy_pass no path");
    }
  }

  /** Null if the client has not repeated its path. */
  private static String sentWith(HttpRequest request) throws Refusal {
    String header = request.headers().get(HEADER);
    if (header != null
        || !request.method().equals(HttpMethod.GET)
        || !request.headers().contains(SEC_WEBSOCKET_PROTOCOL)) {
      return header;
    }
    String offered = Inputs.subprotocol(request.headers(), SUBPROTOCOL_PREFIX);
    return offered == null ? null : Inputs.decode(offered);
  }

  /** A proxy may escape other characters than the client did, which does no harm. */
  private static boolean meanTheSame(String sent, String arrived) throws Refusal {
    return segmentsOf(sent).equals(segmentsOf(arrived));
  }

  private static List<String> segmentsOf(String path) throws Refusal {
    List<String> segments = new ArrayList<>();
    for (String segment : path.split("/", MOST_SEGMENTS)) {
      segments.add(Inputs.decode(segment));
    }
    return segments;
  }
}
