package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.Alarm;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.group.Records;
import io.tenure.legacy.ProtoBatch;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.Entry;
import io.tenure.wire.Formats;
import io.tenure.wire.Methods;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RestorePiece;
import io.tenure.wire.RestorePieces;
import io.tenure.wire.RestoreRequest;
import io.tenure.wire.StateKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replacing an object's state with an earlier one, piece by piece, while its hosts fail. */
class ObjectRestoreTest {
  private static final String OBJECT = "sheet/a";
  private static final int ROWS = 30;

  /** All of its entries are always equal. */
  public static final class Sheet extends DurableObject {
    private final DurableMap<Integer> cells = map("cells", Integer.class);

    public void fill(int value, int rows) {
      for (int i = 0; i < rows; i++) {
        cells.put("row " + i, value);
      }
    }

    public void spoilIn(int seconds) {
      setAlarm("in " + seconds, now().plusSeconds(seconds));
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      fill(9, ROWS);
    }

    @ReadOnly
    public String summary() {
      Map<String, Integer> all = cells.first(1000);
      return all.size() + " of " + all.values().stream().distinct().toList();
    }
  }

  /** The rows that hosts have sent to the shard. */
  private final Map<ByteString, Entry> stored = new HashMap<>();

  private Workbench bench;

  @Test
  void commandIsOlderThanTheCluster_itChangesNothing() {
    for (RestoreRequest piece : backUpAndChange(1)) {
      assertThat(send(piece.toBuilder().clearFormat().build()).code()).isEqualTo(Code.BAD_REQUEST);
    }

    assertThat(summary()).isEqualTo("40 of [2]");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void hostsCrashDuringTheUploadAndTheCopy_readsSeeTheOldStateAndThenTheWholeNewOne(long seed) {
    List<RestoreRequest> pieces = backUpAndChange(seed);
    Collections.shuffle(pieces, bench.world.random);

    for (RestoreRequest piece : pieces) {
      assertThat(summary()).isEqualTo("40 of [2]");
      insist(piece);
      if (bench.world.chance(0.1)) {
        bench.restartHosts();
      }
    }
    List<Result> reads = new ArrayList<>();
    for (int crash = 0; crash < 3; crash++) {
      bench.send(OBJECT, "summary", Map.of(), "", reads::add);
      bench.world.runFor(bench.world.random.nextInt(300));
      bench.restartHosts();
    }

    assertThat(summary()).isEqualTo("30 of [1]");
    assertThat(reads)
        .filteredOn(read -> read.code() == Code.OK)
        .allMatch(read -> read.value().toStringUtf8().equals("\"30 of [1]\""));
    assertThat(stored.keySet())
        .filteredOn(StateKeys::isLasting)
        .containsExactly(StateKeys.RESTORE_HEAD);
  }

  @Test
  void everyRequestComesAgainAfterALaterWrite_thatWriteStays() {
    List<RestoreRequest> pieces = backUpAndChange(1);
    pieces.forEach(this::insist);
    bench.insist(OBJECT, "fill", Map.of("value", 3, "rows", ROWS));

    pieces.forEach(this::insist);

    assertThat(summary()).isEqualTo("30 of [3]");
  }

  @Test
  void objectIsDeletedDuringAnUpload_thePiecesGoAndTheRestIsIgnored() {
    List<RestoreRequest> pieces = backUpAndChange(1);
    pieces.subList(1, pieces.size()).forEach(this::insist);

    bench.insist(OBJECT, Methods.DELETE, Map.of());

    assertThat(insist(pieces.getFirst()).getStage()).isEqualTo(RestoreHead.Stage.NONE);
    assertThat(summary()).isEqualTo("0 of []");
    assertThat(stored.keySet())
        .filteredOn(StateKeys::isLasting)
        .containsExactly(StateKeys.RESTORE_HEAD);
  }

  @Test
  void twoCommandsChooseTheSameNumber_theSecondAddsNoPiece() {
    List<RestoreRequest> pieces = backUpAndChange(1);
    pieces.subList(1, pieces.size()).forEach(this::insist);

    RestoreHead head = insist(pieces.getFirst().toBuilder().setId(99).build());

    assertThat(head.getId()).isEqualTo(7);
    assertThat(summary()).isEqualTo("40 of [2]");
  }

  @Test
  void pieceHasARecordOfMessages_itIsRefused() {
    RestoreRequest.Builder forged = backUpAndChange(1).getFirst().toBuilder().setPieces(1);
    forged.getPieceBuilder().getRowsBuilder(0).setKey(StateKeys.OUTBOX_HEAD);

    assertThat(send(forged.build()).code()).isEqualTo(Code.BAD_REQUEST);
    assertThat(summary()).isEqualTo("40 of [2]");
  }

  @Test
  void anAlarmRingsDuringTheUpload_itIsDroppedAndALaterOneIsKept() {
    List<RestoreRequest> pieces =
        backUpAndChange(1, 20, 60).stream()
            .map(it -> it.toBuilder().setDropsDueAlarms(true).build())
            .toList();
    pieces.subList(1, pieces.size()).forEach(this::insist);
    bench.world.runFor(25_000);
    assertThat(summary()).contains("9");

    insist(pieces.getFirst());

    assertThat(summary()).isEqualTo("30 of [1]");
    bench.world.runFor(10_000);
    assertThat(summary()).isEqualTo("30 of [1]");
    bench.world.runFor(30_000);
    assertThat(summary()).isEqualTo("30 of [9]");
  }

  @Test
  void anAlarmRingsDuringTheUploadAndNobodyHasSaidWhatThen_theRestoreIsGivenUp() {
    List<RestoreRequest> pieces = backUpAndChange(1, 20);
    long dueMillis = stored.get(StateKeys.ALARMS).getValue().asReadOnlyByteBuffer().getLong();
    pieces.replaceAll(it -> it.toBuilder().setGiveUpAtMillis(dueMillis).build());
    pieces.subList(1, pieces.size()).forEach(this::insist);
    bench.world.runFor(25_000);

    assertThat(insist(pieces.getFirst()).getMetDueAlarm()).isTrue();

    assertThat(summary()).startsWith("40 of");
    assertThat(stored.keySet())
        .filteredOn(StateKeys::isLasting)
        .containsExactly(StateKeys.RESTORE_HEAD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoredPieceOrTheHeadIsUnreadable_theObjectRefusesItsCalls(boolean isHead) {
    List<RestoreRequest> pieces = backUpAndChange(1);
    ByteString key = isHead ? StateKeys.RESTORE_HEAD : RestorePieces.keyOf(20);
    bench.cluster.network.forger =
        (_, _, message) -> message instanceof Batch batch ? withUnreadable(key, batch) : message;
    pieces.forEach(this::insist);
    bench.restartHosts();
    bench.world.runFor(15_000);

    List<Result> reads = new ArrayList<>();
    bench.send(OBJECT, "summary", Map.of(), "", reads::add);
    bench.world.runFor(30_000);

    assertThat(reads.getFirst().value().toStringUtf8()).contains("record of a restore is damaged");
  }

  @Test
  void theCopyOutlastsARequest_theCommandHearsOfItsProgress() {
    List<RestoreRequest> rows = backUpAndChange(1);
    int pieces = 4000;
    for (int i = 0; i < pieces; i++) {
      insist(rows.get(i % rows.size()).toBuilder().setPieces(pieces).setIndex(i).build());
    }

    List<Integer> copied = new ArrayList<>();
    while (!copied.contains(pieces)) {
      Result result = send(RestoreRequest.getDefaultInstance());
      assertThat(result.code()).isEqualTo(Code.OK);
      copied.add(Records.parse(RestoreHead.parser(), result.value()).getCopied());
    }

    assertThat(copied).hasSizeGreaterThan(2).isSorted().doesNotHaveDuplicates();
    assertThat(summary()).isEqualTo("30 of [1]");
  }

  private static Batch withUnreadable(ByteString key, Batch batch) {
    ProtoBatch.Builder forged = Batches.open(batch);
    forged.getOperationsBuilderList().stream()
        .filter(operation -> operation.hasCommit())
        .flatMap(operation -> operation.getCommitBuilder().getWritesBuilderList().stream())
        .filter(row -> row.getKey().equals(key))
        .forEach(row -> row.setValue(ByteString.fromHex("ff")));
    return Batches.flat(forged.build());
  }

  private List<RestoreRequest> backUpAndChange(long seed, int... alarmSeconds) {
    bench = new Workbench(seed, Sheet.class);
    bench.cluster.network.forger =
        (_, _, message) -> {
          if (message instanceof Batch batch) {
            Batches.operationsOf(batch).stream()
                .flatMap(operation -> operation.getCommit().getWritesList().stream())
                .forEach(
                    row -> stored.compute(row.getKey(), (_, _) -> row.hasValue() ? row : null));
          }
          return message;
        };
    bench.insist(OBJECT, "fill", Map.of("value", 1, "rows", ROWS));
    for (int seconds : alarmSeconds) {
      bench.insist(OBJECT, "spoilIn", Map.of("seconds", seconds));
    }
    RestoreRequest.Builder request =
        RestoreRequest.newBuilder()
            .setFormat(Formats.NEWEST)
            .setNumber(1)
            .setId(7)
            .setPieces(stored.size());
    List<RestoreRequest> pieces = new ArrayList<>();
    for (Entry row : stored.values()) {
      pieces.add(
          request.setIndex(pieces.size()).setPiece(RestorePiece.newBuilder().addRows(row)).build());
    }
    bench.insist(OBJECT, "fill", Map.of("value", 2, "rows", ROWS + 10));
    return pieces;
  }

  private String summary() {
    return bench.insist(OBJECT, "summary", Map.of()).value().toStringUtf8().replace("\"", "");
  }

  private RestoreHead insist(RestoreRequest request) {
    Result result = send(request);
    for (int attempt = 0; attempt < 20 && result.code().isRetryable(); attempt++) {
      bench.world.runFor(500);
      result = send(request);
    }
    assertThat(result.code()).isEqualTo(Code.OK);
    return Records.parse(RestoreHead.parser(), result.value());
  }

  private Result send(RestoreRequest request) {
    List<Result> results = new ArrayList<>();
    var call =
        new Invocation(OBJECT, Methods.RESTORE, request.toByteString(), false, "", "", false);
    bench.cluster.laneOf(bench.cluster.edges.getFirst()).call(new Client(), call, results::add);
    while (results.isEmpty()) {
      bench.world.runFor(10);
    }
    return results.getFirst();
  }
}
