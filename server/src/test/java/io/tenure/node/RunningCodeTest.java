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

/** Which code a host's end is blamed on, in its last words or in its will. */
class RunningCodeTest {
  private static final ByteString SECRET = ByteString.copyFromUtf8("the cluster's secret");
  private static final Outcome DONE = new Outcome.Returned(ByteString.EMPTY);
  private static final long TURNS = Suspects.of("job/a", /* isEffect= */ false);
  private static final long EFFECTS = Suspects.of("job/a", /* isEffect= */ true);

  private final ByteBuffer memory = ByteBuffer.allocateDirect(Will.BYTES);
  private final Will will = Will.drawUp(memory, 7, "a-1", SECRET);
  private final Holds holds = new Holds();
  private final RunningCode running = new RunningCode(holds, () -> will, 128 << 20);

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
    assertThat(suspectsIfKilledAfter(0, TURN)).containsExactly(Suspects.narrowed(TURNS, "work"));
    assertThat(suspectsIfKilledAfter(0, TURN)).isEmpty();
  }

  @Test
  void theHostIsKilledDuringALongEffect_itIsNotSuspected() {
    assertThat(suspectsIfKilledAfter(600_000, EFFECT)).isEmpty();
  }

  /** It should be suspected: see journal/holding-back.md#what-is-open. */
  @Test
  void anEffectTakesSecondsToMakeItsHostVanish_itIsSuspected_expectedToFail() {
    will.begin(EFFECTS, 0, Suspects.narrowed(EFFECTS, "Work"), 1_000_000);
    will.noteAlive(1_002_000);
    assertThat(read("").getSuspectsList()).isEmpty();
  }

  @Test
  void aThreadCrashes_onlyItsOwnCodeIsBlamed() {
    will.noteAlive(1_000_000);
    will.begin(TURNS, 41, /* untried= */ 0, 1_000_000);
    will.begin(Suspects.of("job/b", /* isEffect= */ false), 4, /* untried= */ 0, 1_000_000);
    will.begin(EFFECTS, 0, /* untried= */ 0, 1_000_000);

    assertThat(read("41 host-0").getSuspectsList()).containsExactly(TURNS);
    assertThat(read("41 host-0").getCause()).isEqualTo(Death.Cause.CRASH);
    assertThat(read("41 host-0").getNode()).isEqualTo("a-1");
    assertThat(read("50 ForkJoinPool-1-").getSuspectsList()).containsExactly(EFFECTS);
    assertThat(read("60 rocksdb:low").getSuspectsList()).isEmpty();
  }

  @Test
  void aWillIsNotSignedWithTheSecret_itIsIgnored() {
    byte[] altered = bytes();
    altered[0]++;
    assertThat(Will.read(altered, "", SECRET)).isEmpty();
    assertThat(Will.read(bytes(), "", ByteString.copyFromUtf8("another"))).isEmpty();
    assertThat(Will.read(new byte[3], "", SECRET)).isEmpty();
    Will.drawUp(memory, 7, "a-1", ByteString.EMPTY);
    assertThat(Will.read(bytes(), "", ByteString.EMPTY)).isEmpty();
  }

  @Test
  void memoryRunsOut_onlyCodeThatHasLatelyTakenMuchIsBlamed() {
    assertThat(during(TURN, () -> running.suspectsOf(OUT_OF_MEMORY))).isEmpty();
    running.run(TURN, "job/a", "work", () -> new Outcome.Failed("x".repeat(9 << 20)));
    assertThat(running.suspectsOf(OUT_OF_MEMORY)).containsExactly(TURNS);
  }

  @Test
  void anEffectHasUsedUpTheThreads_itIsBlamedAfterItsEnd() {
    var error = new OutOfMemoryError("unable to create native thread");
    var failures = new Failures("an effect of job", System::nanoTime);
    running.run(EFFECT, "job/a", "Work", () -> failures.outcomeOf(error, "job/a"));
    assertThat(running.suspectsOf(OUT_OF_MEMORY)).containsExactly(EFFECTS);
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
    return during(kind, () -> read("").getSuspectsList());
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

  private Death read(String crashedThread) {
    return Will.read(bytes(), crashedThread, SECRET).orElseThrow();
  }

  private byte[] bytes() {
    byte[] bytes = new byte[Will.BYTES];
    memory.get(0, bytes);
    return bytes;
  }
}
