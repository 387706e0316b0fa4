package io.tenure.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.MapOffered;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore is begun in the same moment as its cluster. */
class StartingClusterTest {
  private final HttpClient client = HttpClient.newHttpClient();
  private final List<String> progress = new ArrayList<>();
  private HttpServer node;

  /** The node has no map until it is asked for the third time. */
  @BeforeEach
  void startNode() throws IOException {
    var asked = new AtomicInteger();
    node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          var map = ClusterMap.newBuilder().setVersion(asked.incrementAndGet() < 3 ? 0 : 1);
          exchange.sendResponseHeaders(200, 0);
          MapOffered.newBuilder().setMap(map).build().writeTo(exchange.getResponseBody());
          exchange.close();
        });
    node.start();
  }

  @AfterEach
  void stopNode() {
    client.close();
    node.stop(0);
  }

  @Test
  void theClusterStartsLate_itIsWaitedFor() throws Exception {
    ClusterClient cluster = clusterWith(Duration.ofMinutes(1));

    cluster.awaitStart(progress::add);

    assertThat(cluster.layout().map().getVersion()).isEqualTo(1);
    assertThat(progress).singleElement().asString().contains("has not joined a cluster yet");
  }

  @Test
  void itDoesNotStartInTime_theReasonIsGiven() {
    assertThatThrownBy(() -> clusterWith(Duration.ZERO).awaitStart(progress::add))
        .hasMessageContaining("has not joined a cluster yet");
  }

  private ClusterClient clusterWith(Duration patience) {
    URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    return new ClusterClient(new HttpRelay(List.of(url), client, Optional.empty()), patience);
  }
}
