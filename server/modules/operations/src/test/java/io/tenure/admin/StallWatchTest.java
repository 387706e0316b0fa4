package io.tenure.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node is lost in the middle of its answer, and closes no connection. */
class StallWatchTest {
  @Test
  @Timeout(60)
  void theBodyStops_theRequestFails() throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 2);
          exchange.getResponseBody().write(1);
          exchange.getResponseBody().flush();
        });
    node.start();
    try (var client = HttpClient.newHttpClient()) {
      URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
      HttpRequest request = HttpRequest.newBuilder(url).timeout(Duration.ofSeconds(1)).build();

      assertThatThrownBy(() -> StallWatch.send(client, request))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("timed out");
    } finally {
      node.stop(0);
    }
  }
}
