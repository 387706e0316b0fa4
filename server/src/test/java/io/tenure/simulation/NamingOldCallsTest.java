package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Layout;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.runtime.outgoing.RandomIds;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An earlier release has charged a card in a turn that it could not finish. Now the code names that
 * call. Each scenario starts from the commits that the hosts of that release really made.
 */
class NamingOldCallsTest {
  private static final String SAVED_READINGS = "02eea3b8";
  private static final String SAVED_NONE = "ac941e04";
  private static final String TURNS = "io.tenure.simulation.Teller#TURNS";

  private final TellerBench tellers = new TellerBench();
  private final Workbench bench = tellers.bench;
  private List<String> charged;

  @BeforeEach
  void takeTheOldSecret() {
    setMap(
        bench.cluster.layout.map().toBuilder()
            .setIdSecret(ByteString.copyFromUtf8(Teller.ID_SECRET)));
  }

  private static Stream<Arguments> inEachTurn(String release, String... ways) {
    return Stream.of(ways)
        .flatMap(way -> Teller.TURNS.stream().map(turn -> Arguments.of(release, turn, way)));
  }

  static Stream<Arguments> matched() {
    return Stream.concat(
        inEachTurn(
            SAVED_READINGS,
            "time",
            "letters",
            "constant",
            "id",
            "time, unused",
            "two alike",
            "callee",
            "through callee",
            "from callee",
            "independent callee",
            "through independent callee"),
        inEachTurn(SAVED_NONE, "constant", "id", "two alike"));
  }

  @ParameterizedTest
  @MethodSource("matched")
  void theCallMatchesItsOldRecord_theTurnFinishesWithTheFirstAnswer(
      String release, String turn, String way) throws IOException {
    takeOver(release, turn, way);
    tellers.holdCallsTo("gate");
    tellers.runAgain(turn, way, 40_000);
    tellers.changeStateAndFailOver();

    finish(turn, way);

    assertThat(tellers.notesOf("card")).isEqualTo(charged);
    assertThat(tellers.notesOf("x")).containsExactly("changed", "done " + String.join("", charged));
  }

  @ParameterizedTest
  @FieldSource(TURNS)
  void aHalfDoneCalleeIsOutOfReachAtFirst_itStillGetsTheOldTime(String turn) throws IOException {
    String way = "through independent callee";
    takeOver(SAVED_READINGS, turn, way);
    tellers.holdCallsTo("deputy");
    tellers.runAgain(turn, way, 40_000);
    tellers.changeStateAndFailOver();

    finish(turn, way);

    assertThat(tellers.notesOf("card")).isEqualTo(charged);
    assertThat(tellers.notesOf("x")).containsExactly("changed", "done " + charged.getFirst());
  }

  @ParameterizedTest
  @FieldSource(TURNS)
  void aCalleesAbortIsLost_itsCallStillAppliesOnce(String turn) throws IOException {
    takeOver(SAVED_READINGS, turn, "callee");
    bench.cluster.network.loses =
        it ->
            it instanceof Reply reply
                && reply.getStatus() == Status.ABORTED
                && !reply.getProgress().getWantsRootKeys();

    tellers.runAgain(turn, "callee", 90_000);

    assertThat(tellers.notesOf("card")).isEqualTo(charged);
    assertThat(tellers.notesOf("x")).containsExactly("done " + charged.getFirst());
  }

  @ParameterizedTest
  @FieldSource(TURNS)
  void aCallIsFirstMadeAfterTheUpgrade_itsRetriesApplyItOnce(String turn) throws IOException {
    takeOver(SAVED_READINGS, turn, "one more");
    tellers.holdCallsTo("second gate");
    tellers.runAgain(turn, "one more", 40_000);
    List<String> both = tellers.notesOf("card");
    tellers.changeStateAndFailOver();

    finish(turn, "one more");

    assertThat(tellers.notesOf("card")).hasSize(2).isEqualTo(both);
    assertThat(tellers.notesOf("x").getLast()).isEqualTo("done " + String.join("", both));
  }

  @ParameterizedTest
  @FieldSource(TURNS)
  void theCodeHasNoNamesYet_theTurnWaitsUntilItHas(String turn) throws IOException {
    Teller.NAMES_ITS_CALLS.set(false);
    takeOver(SAVED_READINGS, turn, "time");
    finish(turn, "time");
    assertThat(tellers.notesOf("x")).isEmpty();

    Teller.NAMES_ITS_CALLS.set(true);
    finish(turn, "time");

    assertThat(tellers.notesOf("card")).isEqualTo(charged);
    assertThat(tellers.notesOf("x")).containsExactly("done " + charged.getFirst());
  }

  static Stream<Arguments> certainWithoutNames() {
    return Stream.of(SAVED_READINGS, SAVED_NONE).flatMap(it -> inEachTurn(it, "id", "two alike"));
  }

  @ParameterizedTest
  @MethodSource("certainWithoutNames")
  void theCodeNeedsNoNames_theTurnFinishes(String release, String turn, String way)
      throws IOException {
    Teller.NAMES_ITS_CALLS.set(false);
    takeOver(release, turn, way);

    finish(turn, way);

    assertThat(tellers.notesOf("card")).isEqualTo(charged);
    assertThat(tellers.notesOf("x")).containsExactly("done " + String.join("", charged));
  }

  /** Expected to fail: see journal/named-calls.md. */
  @Test
  void theFirstAttemptAfterTheUpgradePassesChangedState_itAppliesOnce_expectedToFail()
      throws IOException {
    takeOver(SAVED_READINGS, "request", "constant");
    Teller.HAS_ANOTHER_PRICE.set(true);
    try {
      finish("request", "constant");
    } finally {
      Teller.HAS_ANOTHER_PRICE.set(false);
    }

    assertThat(tellers.notesOf("card")).as("the bug still shows").hasSize(2);
  }

  static Stream<Arguments> unmatched() {
    return Stream.concat(
        inEachTurn(SAVED_READINGS, "sweep", "set with gates"),
        inEachTurn(SAVED_NONE, "time", "callee", "from callee", "independent callee"));
  }

  @ParameterizedTest
  @MethodSource("unmatched")
  void theOldTimeCannotBePassedAgain_theTurnIsHeld(String release, String turn, String way)
      throws IOException {
    Teller.HAS_CHANGED.set(true);
    takeOver(release, turn, way);

    assertIsHeld(turn, way, "with another time");
  }

  @ParameterizedTest
  @FieldSource(TURNS)
  void aRestoreHasLostTheIds_theTurnIsHeld(String turn) throws IOException {
    loseTheIdSecret();
    takeOver(SAVED_NONE, turn, "id");

    assertIsHeld(turn, "id", "before the restore");
  }

  @ParameterizedTest
  @FieldSource(TURNS)
  void aRestoreHasLostTheIds_workWithoutIdsAndNewWorkFinish(String turn) throws IOException {
    loseTheIdSecret();
    takeOver(SAVED_NONE, turn, "constant");
    finish(turn, "constant");
    bench.call("teller/x", "begin", Map.of("turn", turn, "way", "id"));
    if (turn.equals("request")) {
      bench.await("teller/x", "work", Map.of("way", "id"), "another key");
    }
    bench.world.runFor(5000);

    assertThat(tellers.notesOf("card")).hasSize(2);
    assertThat(tellers.notesOf("x")).hasSize(2).allMatch(it -> it.startsWith("done"));
  }

  /** The map says so after the restore of a backup by 0.3.0, and after every later restore. */
  private void loseTheIdSecret() {
    ClusterMap.Builder map = bench.cluster.layout.map().toBuilder();
    map.setIdSecret(RandomIds.newSecret()).getRestoreBuilder().setHasLostIdSecret(true);
    setMap(map);
  }

  private void setMap(ClusterMap.Builder map) {
    var layout = new Layout(map.build());
    bench.cluster.hosts.forEach(it -> bench.cluster.laterLayouts.put(it.id(), layout));
  }

  private void assertIsHeld(String turn, String way, String reason) {
    finish(turn, way);
    if (turn.equals("request")) {
      Result retry = tellers.request(way);
      assertThat(retry.code()).isIn(Code.OBJECT_FAILED, Code.TIMEOUT);
      assertThat(retry.explanation().detail()).contains(reason);
      assertThat(retry.mayHaveApplied()).isTrue();
    }
    assertThat(tellers.notesOf("x")).isEmpty();
    assertThat(tellers.notesOf("card")).isEqualTo(charged);
  }

  private void takeOver(String release, String turn, String way) throws IOException {
    RecordedCommits.of(release, turn + ", " + way).giveTo(bench, "note", Map.of("text", "any"));
    charged = tellers.notesOf("card");
    assertThat(charged).isNotEmpty();
  }

  private void finish(String turn, String way) {
    tellers.holdCallsTo("nobody");
    tellers.runAgain(turn, way, 90_000);
  }
}
