package io.tenure.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.legacy.EarlierFormats;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.Lease;
import io.tenure.wire.MapOffered;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.Question;
import io.tenure.wire.RelayRequest;
import io.tenure.wire.Restore;
import io.tenure.wire.StateKeys;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster has taken a backup with an unfinished independent call, and holds its work. The command
 * is then repeated with {@code --replace}.
 */
class HeldRestoreTest {
  private static final ClusterMap MAP =
      ClusterMap.newBuilder()
          .setVersion(1)
          .setGeneration(1)
          .setFormat(Formats.NEWEST)
          .addGroups(Group.newBuilder().addMembers("a"))
          .setRestore(Restore.newBuilder().setBackup("id").setIsComplete(true).setHoldsWork(true))
          .build();

  @TempDir private Path folder;
  private volatile boolean isReleased;

  @Test
  void theBackupLacksTheSecretBehindIds_theWorkStaysHeld() {
    assertThatThrownBy(() -> replaceFromBackupWith("")).hasMessageContaining("--release");

    assertThat(isReleased).isFalse();
  }

  @Test
  void theBackupHasTheSecret_theWorkIsReleased() throws Exception {
    replaceFromBackupWith("c0ffee");

    assertThat(isReleased).isTrue();
  }

  private void replaceFromBackupWith(String idSecret) throws Exception {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext("/", this::serve);
    node.start();
    URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    try (HttpClient client = HttpClient.newHttpClient()) {
      var relay = new HttpRelay(List.of(url), client, Optional.empty());
      new Restorer(backupWith(idSecret), new ClusterClient(relay, Duration.ofMinutes(1)), _ -> {})
          .restore(Map.of(), Restorer.Purpose.REPLACEMENT, /* isLatest= */ false, Optional::empty);
    } finally {
      node.stop(0);
    }
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      RelayRequest request = RelayRequest.parseFrom(exchange.getRequestBody());
      if (Question.parseFrom(request.getPart()).getRestore().getIsRelease()) {
        isReleased = true;
      }
      Message answer =
          !request.getPart().isEmpty()
              ? Answer.newBuilder().setMapVersion(1).build()
              : MapOffered.newBuilder().setMap(MAP).build();
      exchange.sendResponseHeaders(200, 0);
      answer.writeTo(exchange.getResponseBody());
    }
  }

  private BackupReader backupWith(String idSecret) throws Exception {
    ByteString keptAnswer = ByteString.copyFrom(new byte[] {StateKeys.KEPT_ANSWER, 'k'});
    ObjectPiece card =
        BackedUpObjectTest.piece(
            "t/card", Lease.getDefaultInstance(), Map.of(keptAnswer, ByteString.EMPTY));
    byte[] file = Chunks.compress(ExportPage.newBuilder().addPieces(card).build().toByteArray());
    var shard = new Manifest.Source(1, true, "a", 1, 0, 1, List.of(Chunks.describe(0, file)));
    String time = Instant.EPOCH.toString();
    var storage = new FolderStorage(folder);
    storage.write(Manifest.fileOf("id", 1, 0), file);
    storage.write(
        Manifest.FILE,
        new Manifest(
                EarlierFormats.THIRD,
                "id",
                time,
                "",
                0,
                idSecret,
                /* inheritsLostIds= */ false,
                List.of(),
                Map.of(),
                List.of(shard))
            .encode());
    return new BackupReader(storage);
  }
}
