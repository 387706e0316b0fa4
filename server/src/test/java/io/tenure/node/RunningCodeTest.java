package io.tenure.node;

import static io.tenure.runtime.CodeGate.Kind.EFFECT;
import static io.tenure.runtime.CodeGate.Kind.TURN;
import static io.tenure.wire.Death.Cause.OUT_OF_MEMORY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.host.hold.Holds;
import io.tenure.runtime.CodeGate;
import io.tenure.runtime.Failures;
import io.tenure.runtime.Outcome;
import io.tenure.wire.Death;
import io.tenure.wire.Deaths;
import io.tenure.wire.Suspects;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which code a host's end is blamed on, in its last words or in its will. */
class RunningCodeTest {
  private static final Outcome DONE = new Outcome.Returned(ByteString.EMPTY);
  private static final long TURNS = Suspects.of("job/a", /* isEffect= */ false);
  private static final long EFFECTS = Suspects.of("job/a", /* isEffect= */ true);

  private final Will will = new Will(ByteBuffer.allocateDirect(Will.BYTES));
  private final Holds holds = new Holds();
  private final RunningCode running = new RunningCode(holds, will, 128 << 20);

  @Test
  void aHostWasFrozenBeforeItVanished_itsDeathDatesFromTheFreeze() {
    will.noteAlive(System.currentTimeMillis() - 600_000);
    assertThat(will.death().getAgeMillis()).isGreaterThan(500_000);

    will.noteCause(OUT_OF_MEMORY);
    assertThat(will.death().getAgeMillis()).isLessThan(500_000);
  }

  @Test
  void turnsAreHeld_theyAreNoAttempt_andEffectsAndOtherObjectsRun() {
    var death = Death.newBuilder().setNode("b-1").setCause(Death.Cause.CRASH).addSuspects(TURNS);
    holds.learn(Deaths.newBuilder().addDeaths(death).build(), System.nanoTime());

    Outcome held = running.run(TURN, "job/a", "work", () -> DONE);

    assertThat(held.isAttempt()).isFalse();
    assertThat(held.toString()).contains("turns of job/a are held back", "b-1 crashed");
    assertThat(running.run(EFFECT, "job/a", "Work", () -> DONE)).isEqualTo(DONE);
    assertThat(running.run(TURN, "job/b", "work", () -> DONE)).isEqualTo(DONE);
  }

  @Test
  void theHostVanishes_onlyCodeThatNeverGotToItsEndIsSuspected() {
    running.run(TURN, "job/a", "work", () -> new Outcome.Failed("state is not in memory yet"));
    assertThat(suspectsIfKilledAfter(0, TURN))
        .containsExactly(Suspects.narrowed(TURNS, "work".hashCode()));
    assertThat(suspectsIfKilledAfter(0, TURN)).isEmpty();
  }

  @Test
  void theHostIsKilledDuringALongEffect_itIsNotSuspected() {
    assertThat(suspectsIfKilledAfter(600_000, EFFECT)).isEmpty();
  }

  /** It should be suspected: see journal/holding-back.md#what-is-open. */
  @Test
  void anEffectTakesSecondsToMakeItsHostVanish_itIsSuspected_expectedToFail() {
    will.begin(EFFECTS, "Work", 0, /* isUntried= */ true, 1_000_000);
    will.noteAlive(1_002_000);
    assertThat(will.death().getSuspectsList()).isEmpty();
  }

  @Test
  void theHostStopsInOrder_nothingIsSuspected() {
    will.revoke();
    assertThat(suspectsIfKilledAfter(0, TURN)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"host-0, 41", "deep-stack-41, 77"})
  void aTurnsThreadOrItsDeepOneCrashes_onlyThatTurnIsBlamed(String name, int thread) {
    will.begin(TURNS, "work", 41, /* isUntried= */ false, 1_000_000);
    will.begin(Suspects.of("job/b", false), "work", 4, /* isUntried= */ false, 1_000_000);
    will.begin(EFFECTS, "Job$Work", 0, /* isUntried= */ false, 1_000_000);

    assertThat(crashOn("store-0", 60).getSuspectsList()).isEmpty();
    assertThat(crashOn(name, thread).getSuspectsList()).containsExactly(TURNS);
    assertThat(will.death().getCause()).isEqualTo(Death.Cause.CRASH);
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 2 * Will.SLOTS})
  void anEffectCrashesBesideManyOfAnotherClass_itAloneIsBlamed(int others) throws Exception {
    beginOthers(others, "Job$Wait");
    will.begin(EFFECTS, "Job$Work", 0, /* isUntried= */ false, 1_000_001);

    assertThat(crashOn("ForkJoinPool-1-worker-2", 50).getSuspectsList()).containsExactly(EFFECTS);
  }

  @Test
  void anOldEffectCrashesBesideManyOfItsClass_itIsBlamedWithThem() throws Exception {
    will.begin(EFFECTS, "Job$Work", 0, /* isUntried= */ false, 1);
    beginOthers(1000, "Job$Work");

    assertThat(crashOn("ForkJoinPool-1-worker-2", 50).getSuspectsList())
        .hasSize(1001)
        .contains(EFFECTS);
  }

  @Test
  void aLeakMakesManyLaterEffectsRunOutOfMemory_itIsBlamedWithThem() {
    var failed = new Outcome.Failed("an effect threw OutOfMemoryError");
    running.run(EFFECT, "job/a", "Leak", () -> failed);
    for (int i = 0; i < 100; i++) {
      running.run(EFFECT, "job/" + i, "Stream", () -> failed);
    }
    assertThat(runOutOfMemory()).contains(EFFECTS);
  }

  @Test
  void memoryRunsOut_onlyCodeThatHasLatelyTakenMuchIsBlamed() {
    assertThat(during(TURN, this::runOutOfMemory)).isEmpty();
    running.run(TURN, "job/a", "work", () -> new Outcome.Failed("x".repeat(9 << 20)));
    assertThat(runOutOfMemory()).containsExactly(TURNS);
  }

  @Test
  void anEffectHasUsedUpTheThreads_itIsBlamedAfterItsEnd() {
    var error = new OutOfMemoryError("unable to create native thread");
    var failures = new Failures("an effect of job", System::nanoTime);
    running.run(EFFECT, "job/a", "Work", () -> failures.outcomeOf(error, "job/a"));
    assertThat(runOutOfMemory()).containsExactly(EFFECTS);
  }

  @Test
  void aGreedyRunEndedLongAgo_itIsNotBlamed() {
    running.run(TURN, "job/a", "work", () -> new Outcome.Failed("x".repeat(9 << 20)));
    will.noteAlive(System.currentTimeMillis() + 6000);
    assertThat(runOutOfMemory()).isEmpty();
  }

  @Test
  void theJdkHasWrappedALackOfMemoryTwice_itStillCounts() {
    var wrapped = new BootstrapMethodError(new InternalError(new OutOfMemoryError()));
    assertThat(RunningCode.isForLackOfMemory(wrapped)).isTrue();
    assertThat(RunningCode.isForLackOfMemory(new BootstrapMethodError())).isFalse();
  }

  @Test
  void theHostEndsDuringATurn_thatTurnHasNotFailed() {
    Supplier<Outcome> stopped =
        () -> {
          running.close();
          return new Outcome.Failed("it was stopped");
        };
    assertThat(running.run(TURN, "job/a", "work", stopped).isAttempt()).isFalse();
  }

  private List<Long> suspectsIfKilledAfter(long millis, CodeGate.Kind kind) {
    will.noteAlive(System.currentTimeMillis() + millis);
    return during(kind, () -> will.death().getSuspectsList());
  }

  private List<Long> during(CodeGate.Kind kind, Supplier<List<Long>> look) {
    var seen = new AtomicReference<List<Long>>();
    running.run(
        kind,
        "job/a",
        "work",
        () -> {
          seen.set(look.get());
          return DONE;
        });
    return seen.get();
  }

  private List<Long> runOutOfMemory() {
    running.blameTakersOfMemory();
    will.noteCause(OUT_OF_MEMORY);
    return will.death().getSuspectsList();
  }

  private void beginOthers(int count, String effect) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      long other = Suspects.of("job/" + i, /* isEffect= */ true);
      Thread.startVirtualThread(() -> will.begin(other, effect, 0, false, 1_000_000)).join();
    }
  }

  private Death.Builder crashOn(String name, int thread) {
    String report =
        """
        Current thread (0x00007f3c):  JavaThread "%s" daemon [_thread_in_vm, id=%d, stack(0x1,0x2)]

        Java frames: (J=compiled Java code, j=interpreted, Vv=VM code)
        j  Job.harm(Ljava/lang/String;)V+7
        J 4242 c1 Job$Work.run(Lio/tenure/api/Effect$Context;)Ljava/lang/Object; (6 bytes)

        siginfo: si_signo: 11 (SIGSEGV)
        """
            .formatted(name, thread);
    assertThat(CrashReport.parse(report.substring(0, report.indexOf("J 4242")))).isEmpty();
    will.noteCrash(CrashReport.parse(report).orElseThrow());
    return will.death();
  }
}
