package io.tenure.simulation;

import static io.tenure.simulation.Actor.add;
import static io.tenure.simulation.Actor.call;
import static io.tenure.simulation.Actor.deed;
import static io.tenure.simulation.FirstFormat.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.simulation.Actor.Deed;
import io.tenure.wire.Call;
import io.tenure.wire.Formats;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At the first format, a turn is given up at its first writing call that should be atomic. */
class CallsDuringUpgradeTest {
  private final Stage stage = new Stage();

  @BeforeEach
  void enterTheFirstFormat() {
    FirstFormat.enter(stage.bench);
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "try"})
  void clientsTurnCalls_itIsRefusedWhateverItCatches_andAppliesOnceAfterwards(String kind) {
    Deed[] script = {add(), deed("read", "c"), deed(kind, "b", add()), add()};
    assertRefused(stage.await("a", "", script));
    assertRefused(stage.await("a", "key", script));
    assertRefused(stage.await("a", "key", script));
    assertRefused(stage.await("unused", "key", call("b", add())));
    assertThat(stage.totals()).isEqualTo("0 0 0 0");
    assertThat(stage.read("a", "addedInMemory")).isEqualTo("0");

    FirstFormat.leave(stage.bench);

    assertThat(stage.await("a", "key", script).code()).isEqualTo(Code.OK);
    assertThat(stage.await("a", "key", script).code()).isEqualTo(Code.OK);
    assertThat(stage.totals()).isEqualTo("2 1 0 0");
  }

  @Test
  void turnReadsSendsAndCallsIndependently_itDoesNotWait() {
    stage.play(
        "a",
        add(),
        deed("read", "b"),
        deed("send", "c", add()),
        deed("call independently", "d", add()));
    stage.world.runFor(2000);

    assertThat(stage.totals()).isEqualTo("1 0 1 1");
  }

  @Test
  void independentCallCameFirst_theRefusalDoesNotSayNotApplied() {
    Deed[] script = {deed("call independently", "d", add()), call("b", add())};

    Result refusal = stage.await("a", "key", script);

    assertThat(refusal.code()).isEqualTo(Code.TIMEOUT);
    assertThat(refusal.explanation().detail()).isEqualTo(FirstFormat.REFUSAL);
    assertThat(refusal.mayHaveApplied()).isTrue();
    assertThat(stage.totals()).isEqualTo("0 0 0 1");
    stage.bench.cluster.setFormat(Formats.NEWEST, stage.network.nodes.values());
    assertThat(stage.await("a", "key", script).code()).isEqualTo(Code.OK);
    assertThat(stage.totals()).isEqualTo("0 1 0 1");
  }

  @Test
  void methodWritesOnlyInTheCalleesJar_theTurnIsRefusedToo() {
    stage.network.forger =
        (_, _, message) ->
            message instanceof Call call && call.hasOrigin()
                ? call.toBuilder().setMethod("addMany").build()
                : message;

    assertRefused(stage.await("a", "key", deed("read", "b")));
  }

  @Test
  void alarmCalls_itWaitsThroughAFailover_andThenRingsAsAFirstAttempt() {
    stage.play("a", deed("alarm", call("b", add()), add()));
    stage.world.runFor(200_000);
    stage.crash(stage.hostOf("a"));
    stage.world.runFor(200_000);
    assertThat(stage.totals()).isEqualTo("0 0 0 0");

    FirstFormat.leave(stage.bench);
    stage.world.runFor(3000);

    assertThat(stage.totals()).isEqualTo("1 1 0 0");
    assertThat(stage.read("a", "attempts")).isEqualTo("[1]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"effect", "undelivered"})
  void hookCalls_itWaits_andItsPausesDoNotGrow(String turn) {
    var billing = new BillingBench(Duration.ofSeconds(20), Formats.FIRST);
    billing.bench.call(BillingBench.PAYER, "begin", Map.of("turn", turn, "style", "or give up"));
    billing.world.runFor(400_000);
    assertThat(billing.notesOf("payer")).isEqualTo(billing.notesOf("account")).isEmpty();

    FirstFormat.leave(billing.bench);
    billing.world.runFor(3000);

    assertThat(billing.notesOf("payer"))
        .isEqualTo(billing.notesOf("account"))
        .containsExactly("or give up");
  }

  @Test
  void messageCalls_itWaitsAndKeepsItsPlace() {
    stage.play(
        "a",
        deed("send", "b", call("c", add()), add()),
        deed("send", "b", deed("reject if zero"), add()));
    stage.world.runFor(400_000);
    assertThat(stage.totals()).isEqualTo("0 0 0 0");

    FirstFormat.leave(stage.bench);
    stage.world.runFor(20_000);

    assertThat(stage.totals()).isEqualTo("0 2 1 0");
  }

  @Test
  void ownerCrashesAndTheAlarmThenChoosesAnotherCallee_onlyThatOneIsPaid() {
    stage.loseAnswersOf("b", "play");
    stage.play("a", deed("alarm", call("b", add())));
    stage.world.runFor(2000);
    stage.crash(stage.hostOf("a"));
    stage.world.runFor(20_000);
    List<Result> replanned = stage.start("a", deed("alarm", call("c", add())));
    stage.world.runFor(10_000);
    assertThat(replanned.getFirst().code()).isEqualTo(Code.OK);
    stage.mend();

    FirstFormat.leave(stage.bench);
    stage.world.runFor(20_000);

    assertThat(stage.totals()).isEqualTo("0 0 1 0");
  }

  @Test
  void olderHostCalls_thatIsServedUnlessItsCalleeCallsOn() {
    stage.bench.cluster.setFormat(Formats.SECOND, List.of(stage.hostOf("a")));
    stage.network.forger =
        (_, _, message) ->
            message instanceof Call call && call.hasOrigin() ? FirstFormat.asPlain(call) : message;

    stage.start("a", call("b", add()));
    stage.world.runFor(2000);
    Result nested = stage.await("a", "other", call("c", call("d", add()), add()));

    assertThat(nested.code()).isEqualTo(Code.TIMEOUT);
    assertThat(stage.totals()).isEqualTo("0 1 0 0");
  }
}
