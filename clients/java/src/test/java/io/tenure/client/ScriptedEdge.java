package io.tenure.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A server that gives its answers in turn, repeats the last, and notes what it was asked. */
final class ScriptedEdge implements AutoCloseable {
  record Request(String method, String target, String key, String body) {}

  /** Nothing listens here: the port is below those that are handed out, and is not a service's. */
  static final URI DEAD = URI.create("http://127.0.0.1:4");

  static final HttpHandler HANG_UP = HttpExchange::close;
  static final HttpHandler SILENCE = _ -> {};

  final List<Request> requests = new CopyOnWriteArrayList<>();

  private final HttpServer server;

  ScriptedEdge(HttpHandler... answers) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requests.add(
              new Request(
                  exchange.getRequestMethod(),
                  exchange.getRequestURI().toString(),
                  exchange.getRequestHeaders().getFirst("Idempotency-Key"),
                  new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
          answers[Math.min(requests.size(), answers.length) - 1].handle(exchange);
        });
    server.start();
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  static HttpHandler answer(int status, String body, int retryAfterSeconds) {
    return exchange -> {
      byte[] bytes = body.getBytes(UTF_8);
      exchange.getResponseHeaders().add("Retry-After", Integer.toString(retryAfterSeconds));
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
      exchange.close();
    };
  }

  static HttpHandler ok(String json) {
    return answer(200, json, 0);
  }

  static HttpHandler problem(int status, String code, String applied, int retryAfterSeconds) {
    boolean retryable = List.of(429, 503, 504).contains(status);
    String body =
        "{\"code\": \"%s\", \"detail\": \"scripted\", \"retryable\": %s, \"applied\": \"%s\"}"
            .formatted(code, retryable, applied);
    return answer(status, body, retryAfterSeconds);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
