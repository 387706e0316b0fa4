package io.tenure.edge.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import java.util.List;

/**
 * A proxy may have sent a call twice, and an edge's {@code applied: "no"} covers only the copy that
 * it got. Many proxies leave a trace in the request and none in the answer, so the edge tells the
 * client of them.
 */
final class Proxies {
  private static final List<AsciiString> TRACES =
      List.of(
          AsciiString.cached("via"),
          AsciiString.cached("forwarded"),
          AsciiString.cached("x-forwarded-for"),
          AsciiString.cached("x-real-ip"));

  private Proxies() {}

  /** The lines to add to the head of the answer. */
  static String headersFor(HttpRequest request) {
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      for (AsciiString trace : TRACES) {
        if (request.headers().contains(trace)) {
          return "Tenure-Proxied: true\r\n";
        }
      }
    }
    return "";
  }
}
