package io.tenure.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.Leader;
import io.tenure.wire.MapOffered;
import io.tenure.wire.Question;
import io.tenure.wire.RelayRequest;
import io.tenure.wire.Restore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A backup of one partition on a, b and c, through a stand-in for the relay. The follower a is slow
 * to hear that the order for the snapshot is committed, and never does once b and c are lost.
 */
class BackupWriterTest {
  private static final int PARTITION = 1;
  private static final int DECLINES_BEFORE_A_HEARS = 2;
  private static final ClusterMap MAP =
      ClusterMap.newBuilder()
          .setFormat(Formats.NEWEST)
          .setVersion(1)
          .setIdSecret(ByteString.fromHex("c0ffee"))
          .setRestore(Restore.newBuilder().setIsComplete(true).setHasLostIdSecret(true))
          .addGroups(Group.newBuilder().addAllMembers(List.of("a", "b", "c")))
          .addGroups(
              Group.newBuilder()
                  .setId(PARTITION)
                  .setKind(Group.Kind.PARTITION)
                  .addAllMembers(List.of("a", "b", "c")))
          .build();

  private final List<String> progress = new ArrayList<>();
  private volatile Set<String> lost = Set.of();
  private Set<String> lostAfterSnapshots = Set.of();
  private int declines;
  private boolean hasTwoLargePages;
  @TempDir private Path folder;

  @Test
  void twoReplicasAreLostAsSoonAsTheSnapshotsAreReported_theThirdIsEnough() throws Exception {
    lostAfterSnapshots = Set.of("b", "c");

    assertThat(backUp().sources()).hasSize(1);
    assertThat(progress).containsExactly("Took snapshots of 1 groups.");
  }

  @Test
  void aReplicaIsLostFromTheStart_theBackupSaysSoAndGoesOn() throws Exception {
    lost = Set.of("c");
    lostAfterSnapshots = lost;

    assertThat(backUp().sources()).hasSize(1);
    assertThat(progress).hasSize(2).first().asString().startsWith("c lacks a snapshot");
  }

  @Test
  void theClusterHasASecretForIds_theManifestKeepsIt() throws Exception {
    assertThat(Manifest.decode(backUp().encode()).idSecret()).isEqualTo("c0ffee");
  }

  @Test
  void theFirstUploadIsSlow_noOtherJoinsItOnTheLink() throws Exception {
    hasTwoLargePages = true;
    var begun = new AtomicInteger();
    var secondHasBegun = new CountDownLatch(1);
    var wasJoined = new AtomicBoolean();
    var real = new FolderStorage(folder);
    InvocationHandler slowAtFirst =
        (_, method, arguments) -> {
          if (method.getName().equals("write") && begun.incrementAndGet() == 1) {
            wasJoined.set(secondHasBegun.await(3, TimeUnit.SECONDS));
          }
          secondHasBegun.countDown();
          return method.invoke(real, arguments);
        };
    Class<?>[] storage = {BackupStorage.class};

    Manifest manifest =
        backUpTo(
            (BackupStorage)
                Proxy.newProxyInstance(getClass().getClassLoader(), storage, slowAtFirst));

    assertThat(manifest.sources().getFirst().chunks()).hasSize(2);
    assertThat(wasJoined).isFalse();
  }

  private ExportPage pageAt(ByteString from) {
    if (!hasTwoLargePages) {
      return ExportPage.getDefaultInstance();
    }
    byte[] noise = new byte[Chunks.CHUNK_BYTES];
    new Random(1).nextBytes(noise);
    return ExportPage.newBuilder()
        .setKeyClock(ByteString.copyFrom(noise))
        .setNext(ByteString.copyFromUtf8(from.isEmpty() ? "second" : ""))
        .build();
  }

  @Test
  void theClusterWasRestoredWithoutItsIds_theNextRestoreKnowsThatTheyAreLost() throws Exception {
    Manifest manifest = Manifest.decode(backUp().encode());

    assertThat(manifest.mayHaveLostIds()).isTrue();
    assertThat(manifest.hasLostIdSecret()).as("that would refuse --replace for good").isFalse();
  }

  private Manifest backUp() throws Exception {
    return backUpTo(new FolderStorage(folder));
  }

  private Manifest backUpTo(BackupStorage storage) throws Exception {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serve);
    server.start();
    try (var http = HttpClient.newHttpClient()) {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      var relay = new HttpRelay(List.of(url), http, Optional.empty());
      var cluster = new ClusterClient(relay, Duration.ofSeconds(30));
      return new BackupWriter(cluster, storage, new Throttle(1e9), this::report).write();
    } finally {
      server.stop(0);
    }
  }

  private void report(String line) {
    progress.add(line);
    if (line.startsWith("Took snapshots")) {
      lost = lostAfterSnapshots;
    }
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      Message answer =
          exchange.getRequestURI().getPath().endsWith("map")
              ? MapOffered.newBuilder().setMap(MAP).build()
              : answer(RelayRequest.parseFrom(exchange.getRequestBody())).build();
      exchange.sendResponseHeaders(200, 0);
      answer.writeTo(exchange.getResponseBody());
    }
  }

  private Answer.Builder answer(RelayRequest request) throws IOException {
    Answer.Builder answer = Answer.newBuilder();
    if (lost.contains(request.getNode())) {
      return answer.setDeclined(Leader.getDefaultInstance());
    } else if (!Question.parseFrom(request.getPart()).hasReadSnapshot()) {
      return answer.setSnapshot(7);
    } else if (request.getNode().equals("a") && declines < DECLINES_BEFORE_A_HEARS) {
      declines += lost.contains("b") ? 0 : 1;
      return answer.setDeclined(Leader.newBuilder().setGroup(PARTITION));
    }
    var read = Question.parseFrom(request.getPart()).getReadSnapshot();
    return answer.setExported(
        read.getStartsWanted() > 0 ? ExportPage.getDefaultInstance() : pageAt(read.getFrom()));
  }
}
