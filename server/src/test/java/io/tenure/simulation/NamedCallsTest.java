package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A turn makes named independent calls, cannot finish, and is tried again by another owner. */
class NamedCallsTest {
  private final TellerBench tellers = new TellerBench();

  static Stream<Arguments> changingArguments() {
    return Stream.of(
            "time",
            "letters",
            "state",
            "sweep",
            "callee",
            "through callee",
            "from callee",
            "independent callee",
            "through independent callee")
        .flatMap(way -> Teller.TURNS.stream().map(turn -> Arguments.of(turn, way)));
  }

  @ParameterizedTest
  @MethodSource("changingArguments")
  void aRetryPassesOtherArguments_itGetsTheFirstAnswer(String turn, String way) {
    List<String> first = stallAndRetry(turn, way);

    assertThat(tellers.notesOf("card")).hasSize(1).isEqualTo(first);
    assertThat(tellers.notesOf("x")).containsExactly("changed", "done " + first.getFirst());
  }

  @ParameterizedTest
  @CsvSource({
    "request, set",
    "alarm, set with gates",
    "request, set with gates",
    "message, two alike",
    "hook, two callees"
  })
  void callsDifferInTheirNamesOrCallers_eachAppliesOnce(String turn, String way) {
    stallAndRetry(turn, way);

    assertThat(tellers.notesOf("card")).hasSize(2);
    assertThat(tellers.notesOf("x").getLast()).startsWith("done");
  }

  @Test
  void otherRequestsUseTheSameName_eachMakesItsOwnCall() {
    Map<String, String> way = Map.of("way", "constant");
    tellers.bench.await("teller/x", "work", way, "key");
    tellers.bench.await("teller/x", "work", way, "another key");
    tellers.bench.await("teller/y", "work", way, "key");
    tellers.bench.call("teller/x", "work", way);

    assertThat(tellers.notesOf("card")).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"twice", "twice in a callee", "callee twice"})
  void aNameIsUsedTwice_theTurnFailsWhateverItCatches(String way) {
    Result result = tellers.request(way);

    assertThat(result.code()).isEqualTo(Code.OBJECT_FAILED);
    assertThat(result.explanation().detail())
        .contains("note of teller/card independently(\"charge\") twice");
    assertThat(result.mayHaveApplied()).isTrue();
    assertThat(tellers.notesOf("card")).hasSize(1);
    assertThat(tellers.notesOf("x")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"twice", "twice in a callee", "callee twice", "without names"})
  void anAlarmIsRefusedAfterACharge_itsFurtherAttemptsDoNotChargeAgain(String way) {
    tellers.bench.call("teller/x", "begin", Map.of("turn", "alarm", "way", way));
    tellers.runAgain("alarm", way, 20_000);
    tellers.bench.restartHosts();
    tellers.runAgain("alarm", way, 60_000);

    assertThat(tellers.notesOf("card")).hasSize(1);
    assertThat(tellers.notesOf("x")).isEmpty();
  }

  /** Returns what the card had noted before the retry. */
  private List<String> stallAndRetry(String turn, String way) {
    tellers.beginAndStall(turn, way);
    List<String> first = tellers.notesOf("card");
    tellers.changeStateAndFailOver();
    tellers.holdCallsTo("nobody");
    tellers.runAgain(turn, way, 60_000);
    return first;
  }
}
