package io.tenure.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;

/** Sends a request to an object's own HTTP handler. */
final class WebExchange {
  private WebExchange() {}

  /** The handler's own paths follow the root. */
  static WebResponse send(Caller caller, String root, WebRequest web, CallOptions options) {
    String query = web.query().isEmpty() ? "" : "?" + web.query();
    String target = root + Encoding.withEscapes(web.path() + query);
    HttpRequest.Builder request =
        HttpRequest.newBuilder().method(web.method(), BodyPublishers.ofByteArray(web.body()));
    web.headers()
        .forEach(it -> request.header(it.getKey(), Encoding.inHeader(it.getKey(), it.getValue())));
    boolean isRead = web.method().equals("GET") || web.method().equals("HEAD");
    String key = options.key() != null ? options.key() : web.header("Idempotency-Key").orElse(null);
    var keyed = new CallOptions(options.timeout(), key, options.home(), options.quorum());
    HttpResponse<byte[]> answer =
        (isRead ? caller.read(target, request, options) : caller.write(target, request, keyed))
            .response();
    WebResponse response =
        answer.body().length == 0
            ? WebResponse.empty(answer.statusCode())
            : WebResponse.bytes(answer.statusCode(), "application/octet-stream", answer.body());
    for (var header : answer.headers().map().entrySet()) {
      byte[] value = String.join(", ", header.getValue()).getBytes(ISO_8859_1);
      response = response.withHeader(header.getKey(), new String(value, UTF_8));
    }
    return response;
  }
}
