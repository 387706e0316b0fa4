package io.tenure.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import io.tenure.admin.AdminCredentials;
import io.tenure.admin.RestoreClient;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.legacy.EarlierFormats;
import io.tenure.legacy.ProtoCommit;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Entry;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Formats;
import io.tenure.wire.Hashes;
import io.tenure.wire.KeyRange;
import io.tenure.wire.Lease;
import io.tenure.wire.MessageId;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.PreparedCommit;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RestoreHead.Stage;
import io.tenure.wire.RestorePiece;
import io.tenure.wire.RestorePieces;
import io.tenure.wire.RestoreRequest;
import io.tenure.wire.StateKeys;
import io.tenure.wire.TransactionId;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** An object's state in backups that were taken in the middle of a transaction, move or restore. */
class BackedUpObjectTest {
  private static final MessageId ATTEMPT = MessageId.newBuilder().setEpoch(1).setNumber(5).build();
  private static final Lease LEASE = Lease.newBuilder().setEpoch(1).setHasEagerRows(true).build();

  private static final Selection CALLEE = Selection.of(Set.of("t/callee"));

  @TempDir private Path folder;

  @Test
  void objectIsPreparedAndItsRootHasDecided_theStepIsPartOfItsState() throws Exception {
    ObjectPiece root =
        piece("t/root", LEASE, Map.of(StateKeys.ofDecision(ATTEMPT), ByteString.EMPTY));

    assertThat(stateIn(preparedCallee(), root)).isEqualTo(Map.of("a", "new", "z", "old"));
  }

  @Test
  void objectIsPreparedAndItsRootHasNotDecided_theStepIsLeftOut() throws Exception {
    assertThat(stateIn(preparedCallee(), piece("t/root", LEASE, Map.of())))
        .isEqualTo(Map.of("a", "old", "b", "old", "m", "old", "z", "old"));
  }

  @Test
  void itHasAnsweredAnUnfinishedTurn_onlyABackupWithoutTheSecretNamesIt() throws Exception {
    ByteString answer = ByteString.copyFrom(new byte[] {StateKeys.KEPT_ANSWER, 'k'});
    ObjectPiece card = piece("t/card", LEASE, Map.of(answer, ByteString.EMPTY));

    assertThat(UnfinishedCalls.dangerIn(backupOf("", card, preparedCallee())).orElseThrow())
        .endsWith("[t/card].");
    assertThat(UnfinishedCalls.dangerIn(backupOf("c0ffee", card))).isEmpty();
    assertThat(UnfinishedCalls.dangerIn(backupOf("", preparedCallee()))).isEmpty();
  }

  @Test
  void aMoveHasCopiedAPartOfIt_onlyTheOpenCopyCounts() throws Exception {
    Lease moving = LEASE.toBuilder().setMoves(1).build();
    ObjectPiece source = piece("t/callee", moving, Map.of(bytes("a"), bytes("new")));
    ObjectPiece target =
        piece(
            "t/callee",
            moving.toBuilder().setIncomingPieces(1).build(),
            Map.of(bytes("b"), bytes("old")));

    assertThat(stateIn(source, target)).isEqualTo(Map.of("a", "new"));
  }

  @Test
  void aRestoreIsBeingUploaded_theOldStateCounts() throws Exception {
    assertThat(stateIn(beingRestored(Stage.UPLOADING, 0, Map.of("z", "old"))))
        .isEqualTo(Map.of("z", "old"));
  }

  @Test
  void aRestoreIsDecided_onlyItsPiecesCount() throws Exception {
    assertThat(stateIn(beingRestored(Stage.DECIDED, 0, Map.of("z", "old"))))
        .isEqualTo(Map.of("a", "1", "b", "234", "c", "5"));
  }

  @Test
  void aRestoreHasCopiedHalfOfAValue_theRemainingPiecesCompleteTheState() throws Exception {
    assertThat(stateIn(beingRestored(Stage.COPYING, 2, Map.of("a", "1", "b", "2"))))
        .isEqualTo(Map.of("a", "1", "b", "234", "c", "5"));
  }

  @Test
  void theClusterHasAnEarlierFormat_itIsOnlyAskedForItsHistory() throws Exception {
    var history =
        ClusterMap.newBuilder().setCluster("live").setFormat(EarlierFormats.THIRD).build();
    var head = RestoreHead.newBuilder().setHistory(history.toByteString()).build();
    var requests = new AtomicInteger();
    var edge = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    edge.createContext(
        "/",
        exchange -> {
          requests.incrementAndGet();
          exchange.sendResponseHeaders(200, 0);
          JsonMapper.shared()
              .writeValue(exchange.getResponseBody(), Map.of("head", head.toByteArray()));
        });
    edge.start();
    URI url = URI.create("http://127.0.0.1:" + edge.getAddress().getPort());
    var client =
        new RestoreClient("t/callee", List.of(url), new AdminCredentials(), Duration.ofMinutes(1));
    try (var scratch = new Scratch()) {
      StateTable states = StateTable.of(backupOf("", preparedCallee()), CALLEE, scratch);
      var restorer = new ObjectRestorer(states, null, /* forgetsKeys= */ true, scratch);
      assertThatThrownBy(
              () ->
                  restorer.restore(
                      "t/callee", client, RestoreRequest.getDefaultInstance(), () -> {}))
          .hasMessageContaining("this command is newer than the cluster");
      assertThat(requests).hasValue(1);
    } finally {
      edge.stop(0);
    }
  }

  private static ObjectPiece beingRestored(Stage stage, int copied, Map<String, String> inPlace) {
    List<String> keys = List.of("a", "b", "b", "b", "c");
    Map<ByteString, ByteString> rows = new HashMap<>();
    inPlace.forEach((key, value) -> rows.put(bytes(key), bytes(value)));
    var head = RestoreHead.newBuilder().setStage(stage).setPieces(keys.size()).setCopied(copied);
    rows.put(StateKeys.RESTORE_HEAD, head.build().toByteString());
    for (int index = copied; index < keys.size(); index++) {
      var part = RestorePiece.newBuilder().setContinuesValue(keys.indexOf(keys.get(index)) < index);
      part.addRowsBuilder().setKey(bytes(keys.get(index))).setValue(bytes("" + (index + 1)));
      rows.put(RestorePieces.keyOf(index), part.build().toByteString());
    }
    return piece("t/callee", LEASE, rows);
  }

  private static ObjectPiece preparedCallee() {
    PreparedCommit prepared =
        PreparedCommit.newBuilder()
            .setTransaction(TransactionId.newBuilder().setRoot("t/root").setAttempt(ATTEMPT))
            .setOldCommit(
                ProtoCommit.newBuilder()
                    .addWrites(Entry.newBuilder().setKey(bytes("a")).setValue(bytes("new")))
                    .addWrites(Entry.newBuilder().setKey(bytes("b")))
                    .addClears(KeyRange.newBuilder().setFrom(bytes("m")).setTo(bytes("z")))
                    .build()
                    .toByteString())
            .build();
    Map<ByteString, ByteString> rows = new HashMap<>();
    List.of("a", "b", "m", "z").forEach(key -> rows.put(bytes(key), bytes("old")));
    rows.put(
        ByteString.copyFrom(new byte[] {StateKeys.PREPARED, 0, 0, 0, 0}), prepared.toByteString());
    return piece("t/callee", LEASE, rows);
  }

  static ObjectPiece piece(String object, Lease lease, Map<ByteString, ByteString> rows) {
    ByteBuffer start = ByteBuffer.allocate(7).put((byte) 'o').putInt((int) Hashes.of(object));
    ByteString series =
        ByteString.copyFrom(start.putShort((short) object.length()).flip())
            .concat(bytes(object + "s"));
    ObjectPiece.Builder piece =
        ObjectPiece.newBuilder().setObject(object).setLease(lease.toByteString());
    rows.forEach((key, value) -> piece.addRowsBuilder().setKey(series.concat(key)).setValue(value));
    return piece.build();
  }

  /** Each piece is in a shard of its own. */
  private BackupReader backupOf(String idSecret, ObjectPiece... pieces) throws Exception {
    var storage = new FolderStorage(folder);
    List<Manifest.Source> shards = new ArrayList<>();
    for (ObjectPiece piece : pieces) {
      int shard = shards.size() + 1;
      byte[] file = Chunks.compress(ExportPage.newBuilder().addPieces(piece).build().toByteArray());
      storage.write(Manifest.fileOf("id", shard, 0), file);
      shards.add(new Manifest.Source(shard, true, "a", 1, 0, 1, List.of(Chunks.describe(0, file))));
    }
    storage.write(
        Manifest.FILE,
        new Manifest(
                Formats.NEWEST,
                "id",
                Instant.EPOCH.toString(),
                "",
                0,
                idSecret,
                /* inheritsLostIds= */ false,
                List.of(),
                Map.of(),
                shards)
            .encode());
    return new BackupReader(storage);
  }

  private Map<String, String> stateIn(ObjectPiece... pieces) throws Exception {
    Map<String, String> state = new HashMap<>();
    try (var scratch = new Scratch()) {
      StateTable.of(backupOf("", pieces), CALLEE, scratch)
          .object("t/callee")
          .forEachRow(row -> state.put(row.getKey().toStringUtf8(), row.getValue().toStringUtf8()));
    }
    return state;
  }

  private static ByteString bytes(String text) {
    return ByteString.copyFromUtf8(text);
  }
}
