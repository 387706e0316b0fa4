package io.tenure.shop;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Stands in for a language model: it repeats the question, a word at a time. */
final class MockModel implements AutoCloseable {
  private final HttpServer server;

  MockModel(int port, Duration pause) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext("/answer", exchange -> answer(exchange, pause));
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  public static void main(String[] args) throws IOException {
    IO.println(new MockModel(Integer.parseInt(args[0]), Duration.ofMillis(500)).url());
  }

  String url() {
    return "http://localhost:" + server.getAddress().getPort() + "/answer";
  }

  private static void answer(HttpExchange exchange, Duration pause) throws IOException {
    try (exchange) {
      String question = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      exchange.sendResponseHeaders(200, 0);
      for (String word : question.split("(?= )", -1)) {
        exchange.getResponseBody().write((word + "\n").getBytes(UTF_8));
        exchange.getResponseBody().flush();
        LockSupport.parkNanos(pause.toNanos());
      }
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
