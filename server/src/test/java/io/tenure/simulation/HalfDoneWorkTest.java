package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.legacy.ProtoOperation;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.Entry;
import io.tenure.wire.StateKeys;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Work that 0af4bc01 has left half done is finished without paying twice. Each scenario starts from
 * the commits that the hosts of that release really made, which {@code HalfDoneRecorder} has
 * recorded.
 */
class HalfDoneWorkTest {
  private final Workbench bench =
      new Workbench(1, Chooser.class, Checkout.class, Payroll.class, Tally.class);
  private final SimNetwork network = bench.cluster.network;

  /** The recorded call logs that are still stored, each as its object and its key. */
  private final Set<List<Object>> logRows = new HashSet<>();

  /**
   * The way, whose values have changed since, the charges of two accounts, and whether the turn
   * finishes.
   */
  private static Stream<Arguments> withOldCallsFirst() {
    return Stream.concat(
        RepeatedInputsTest.forEach(
            RepeatedInputsTest.TURNS,
            "set||1 0|1",
            "clock||1 0|1",
            "clock after a call||1 0|1",
            "read|rates|1 0|1",
            "read with a map|rates|1 0|1",
            "fallback||1 1|1",
            "cancels||0 1|1",
            "cancels and rethrows||0 0|0",
            "any||1 0|0"),
        RepeatedInputsTest.forEach(
            RepeatedInputsTest.RETRIED_TURNS,
            "rate|rates|1 0|1",
            "clock, and throws||1 0|1",
            "undoes|rates|0 0|0",
            "complains|rates|1 0|0"));
  }

  /**
   * The further ones may have to try a new call before they repeat an old one, which only a
   * rollback makes safe.
   */
  static Stream<Arguments> scenarios() {
    return Stream.of(
            withOldCallsFirst(),
            RepeatedInputsTest.forEach(
                RepeatedInputsTest.TURNS,
                "each||1 1|1",
                "each that is open||1 1|1",
                "rethrows||1 1|1",
                "rethrows at the end|rates|1 0|1"),
            RepeatedInputsTest.forEach(
                List.of("alarm"), "reports retries, uncaught||1 0|0", "one more|payer|1 1|1"),
            RepeatedInputsTest.forEach(
                List.of("client"),
                "state|payer|1 0|0",
                "state, using the result|payer|1 0|0",
                "cancels by state|payer|0 1|0"),
            RepeatedInputsTest.forEach(
                RepeatedInputsTest.RETRIED_TURNS,
                "notes failures||1 1|1",
                "finally|rates|1 1|1",
                "checks at the end|rates|1 0|1",
                "looks up in between|rates third|1 1|1"))
        .flatMap(it -> it);
  }

  @ParameterizedTest
  @MethodSource("scenarios")
  void newHostTakesOverAfterTheUpgrade(
      String turn, String way, String changed, String charges, long finished) throws IOException {
    takeOverAndChange(turn, way, changed);

    assertEndsWith(turn, charges, finished);
  }

  private void takeOverAndChange(String turn, String way, String changed) throws IOException {
    RepeatedInputsTest.isAnotherProcess = true;
    takeOver(turn + ", " + way, "setValue", Map.of("value", 0));
    Stream.of(changed.split(" ", -1)).filter(it -> !it.isEmpty()).forEach(it -> setValue(it, 1));
    network.loses = _ -> false;
  }

  private void mendTheMailerAndWait() {
    // A turn that threw on the old hosts throws a few more times on the new ones.
    bench.world.runFor(10_000);
    setValue("mailer", 0);
    bench.world.runFor(40_000);
  }

  private void assertEndsWith(String turn, String charges, long finished) {
    if (turn.equals("client")) {
      Result retry = bench.await("chooser/payer", "bill", Map.of(), "key");
      assertThat(retry.code() == Code.OK).as("%s", retry.code()).isEqualTo(finished == 1);
      assertThat(retry.mayHaveApplied()).isTrue();
    }
    mendTheMailerAndWait();

    assertThat(charges()).isEqualTo(charges);
    assertThat(count("payer", "finished")).isEqualTo(finished);
    if (finished == 1) {
      assertThat(logRows).isEmpty();
    }
  }

  static Stream<String> seatsGivenBack() {
    return Stream.of(
        "gives the seat back",
        "gives it back on any failure",
        "charges first",
        "has the desk give it back",
        "writes to the desk",
        "books at the desk",
        "tells the desk of a rejection",
        "has the desk give it back, and charges nothing",
        "goes by its own state",
        "goes by its own state, and charges nothing",
        "does not wait for the desk",
        "reports a slow desk",
        "hurries the desk on a rejection");
  }

  @ParameterizedTest
  @MethodSource("seatsGivenBack")
  void alarmGaveItsSeatBack_itDoesNotBelieveInTheSeat(String way) throws IOException {
    takeOver(way, "setReady", Map.of("to", false));
    makeReadyAndWait("checkout/wallet", "checkout/order");

    assertThat(bench.call("checkout/order", "status", Map.of()).asString())
        .isIn("new", "cancelled");
    assertThat(List.of(read("checkout/seat", "count"), read("checkout/wallet", "count")))
        .containsOnly(0L);
  }

  static Stream<String> fallbacks() {
    return Stream.of(
        "falls back and throws",
        "falls back without a receipt",
        "pays cy unless ann is paid",
        "pays cy unless ann is ready and accepts",
        "pays cy unless ann is ready and thanks",
        "bills cy unless ann is ready and thanks",
        "pays cy unless ann has enough",
        "pays cy unless ann's statement has enough",
        "asks first, and pays cy unless ann accepts",
        "pays cy unless ann's first part is large");
  }

  @ParameterizedTest
  @MethodSource("fallbacks")
  void fallbackWasPaidAndTheFirstChoiceRecovers_thatIsNotPaidToo(String way) throws IOException {
    takeOver(way, "setReady", Map.of("to", false));
    makeReadyAndWait("payroll/ann", "payroll/bob");

    assertThat(read("payroll/cy", "payments")).isOne();
    assertThat(read("payroll/ann", "payments")).isZero();
    // Only the first choice would let these two finish.
    if (!way.startsWith("asks first") && !way.endsWith("is large")) {
      assertThat(bench.call("payroll/payer", "isDone", Map.of()).asBoolean()).isTrue();
    }
  }

  @Test
  void hookHasPassedAnEffectsValue_itIsGivenTheSameValueAgain() throws IOException {
    takeOver("drawn", "setStyle", Map.of("style", ""));
    network.loses = _ -> false;
    bench.world.runFor(40_000);

    assertThat(read("tally/part", "flushes")).isOne();
    assertThat(read("tally/total", "sum")).isPositive().isEqualTo(-read("tally/part", "sum"));
  }

  private void takeOver(String scenario, String method, Map<String, ?> arguments)
      throws IOException {
    network.tap =
        message -> {
          if (message instanceof Batch batch) {
            Batches.operationsOf(batch).forEach(this::noteLogRows);
          }
        };
    RecordedCommits.of("0af4bc01", scenario).giveTo(bench, method, arguments);
  }

  private void noteLogRows(ProtoOperation operation) {
    Set<Byte> logs =
        Set.of(StateKeys.CALL_LOG, StateKeys.ALARMS_CALL_LOG, StateKeys.UNFINISHED_TURN);
    for (Entry row : operation.getCommit().getWritesList()) {
      List<Object> id = List.of(operation.getObject(), row.getKey());
      if (!row.hasValue()) {
        logRows.remove(id);
      } else if (logs.contains(row.getKey().byteAt(0))) {
        logRows.add(id);
      }
    }
  }

  private void makeReadyAndWait(String... objects) {
    Stream.of(objects).forEach(it -> bench.call(it, "setReady", Map.of("to", true)));
    network.loses = _ -> false;
    bench.world.runFor(70_000);
  }

  private long read(String object, String method) {
    return bench.call(object, method, Map.of()).asLong();
  }

  private void setValue(String name, long value) {
    bench.call("chooser/" + name, "setValue", Map.of("value", value));
  }

  private String charges() {
    return count("first", "charges") + " " + count("second", "charges");
  }

  private long count(String name, String what) {
    return bench.call("chooser/" + name, "count", Map.of("what", what)).asLong();
  }
}
