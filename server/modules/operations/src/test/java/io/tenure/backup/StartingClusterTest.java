package io.tenure.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import com.sun.net.httpserver.HttpServer;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.Leader;
import io.tenure.wire.MapOffered;
import io.tenure.wire.Question;
import io.tenure.wire.RelayRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore is begun in the same moment as its cluster. */
class StartingClusterTest {
  private final HttpClient client = HttpClient.newHttpClient();
  private final List<String> progress = new ArrayList<>();
  private HttpServer node;
  @TempDir private Path folder;

  /** The node has no map until it is asked for the third time. */
  @BeforeEach
  void startNode() throws IOException {
    var asked = new AtomicInteger();
    node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          boolean isQuestion = exchange.getRequestBody().readAllBytes().length > 0;
          var map =
              ClusterMap.newBuilder()
                  .setFormat(Formats.NEWEST)
                  .addGroups(Group.newBuilder().addMembers("a"));
          map.addGroups(Group.newBuilder().setId(1).addMembers("a").addMembers("b"));
          map.setVersion(asked.incrementAndGet() < 3 ? 0 : 1);
          Message answer =
              isQuestion
                  ? Answer.newBuilder().setMapVersion(1).build()
                  : MapOffered.newBuilder().setMap(map).build();
          exchange.sendResponseHeaders(200, 0);
          answer.writeTo(exchange.getResponseBody());
          exchange.close();
        });
    node.start();
  }

  @AfterEach
  void stopNode() {
    client.close();
    node.stop(0);
  }

  /** The restore gets as far as reading the map, which is not one that awaits it. */
  @Test
  void theClusterStartsLate_itIsWaitedFor() {
    assertThatThrownBy(() -> restoreWith(Duration.ofMinutes(1)))
        .hasMessageContaining("--await-restore");

    assertThat(progress).singleElement().asString().contains("has not joined a cluster yet");
  }

  @Test
  void itDoesNotStartInTime_theReasonIsGiven() {
    assertThatThrownBy(() -> restoreWith(Duration.ZERO))
        .hasMessageContaining("has not joined a cluster yet");
  }

  @Test
  void aQuestionFailsAfterAnUploadThatOutlastsThePatience_itIsAskedAgain() throws Exception {
    Duration patience = Duration.ofSeconds(3);
    List<String> asked = new CopyOnWriteArrayList<>();
    node.createContext(
        "/v1/admin/backup/relay",
        exchange -> {
          asked.add(RelayRequest.parseFrom(exchange.getRequestBody()).getNode());
          boolean fails = asked.size() == 1;
          long endNanos = System.nanoTime() + (fails ? patience.toNanos() : 0);
          while (System.nanoTime() - endNanos < 0) {
            LockSupport.parkNanos(endNanos - System.nanoTime());
          }
          exchange.sendResponseHeaders(fails ? 503 : 200, 0);
          Answer.newBuilder().setMapVersion(1).build().writeTo(exchange.getResponseBody());
          exchange.close();
        });
    ClusterClient cluster = clientWith(patience);
    cluster.awaitStart(progress::add);

    assertThat(cluster.askLeader(1, Question.newBuilder()).getMapVersion()).isOne();
    assertThat(asked).containsExactly(asked.getFirst(), asked.getFirst());
  }

  @Test
  void aReplicaDeclinesAndTheMapCannotBeFetched_theNextReplicaIsAsked() throws Exception {
    ClusterClient cluster = clientWith(Duration.ofSeconds(10));
    cluster.awaitStart(progress::add);
    List<String> asked = new CopyOnWriteArrayList<>();
    node.createContext(
        "/v1/admin/backup/",
        exchange -> {
          String replica = RelayRequest.parseFrom(exchange.getRequestBody()).getNode();
          asked.add(replica);
          Answer.Builder answer = Answer.newBuilder().setMapVersion(1);
          if (replica.equals(asked.getFirst())) {
            answer.setDeclined(Leader.getDefaultInstance());
          }
          exchange.sendResponseHeaders(replica.isEmpty() ? 502 : 200, 0);
          answer.build().writeTo(exchange.getResponseBody());
          exchange.close();
        });

    assertThat(cluster.askLeader(1, Question.newBuilder()).getMapVersion()).isOne();
  }

  private ClusterClient clientWith(Duration patience) {
    URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    return new ClusterClient(new HttpRelay(List.of(url), client, Optional.empty()), patience);
  }

  private void restoreWith(Duration patience) throws Exception {
    var manifest =
        new Manifest(
            Formats.FIRST,
            "backup",
            "2026-01-01T00:00:00Z",
            "old",
            1,
            "",
            /* inheritsLostIds= */ false,
            List.of(),
            Map.of(),
            List.of());
    Files.write(folder.resolve(Manifest.FILE), manifest.encode());
    ClusterClient cluster = clientWith(patience);
    new Restorer(new BackupReader(new FolderStorage(folder)), cluster, progress::add)
        .restore(Map.of(), Restorer.Purpose.REPLACEMENT, /* isLatest= */ false, Optional::empty);
  }
}
