package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tenure.loop.CpuLoad;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.SAME_THREAD)
class RehearsalTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private volatile CpuLoad cpuLoad = CpuLoad.MODERATE;

  @AfterEach
  void noThreadIsLeftBehind() {
    await().until(() -> !isRehearsing());
  }

  /** A round throws unless each of its calls has succeeded. */
  @Test
  void hostsCrashTwice_everyCallSucceeds() throws Exception {
    try (var rehearsal = new Rehearsal()) {
      for (int round = 0; round <= 2 * Rehearsal.ROUNDS_PER_CRASH; round++) {
        rehearsal.playRound();
      }

      assertThat(isRehearsing()).isTrue();
    }
  }

  @Test
  void replicasGoFirst_andRealCallsEndTheWarmUp() {
    var areReplicasStarting = new AtomicBoolean(true);
    var realCalls = new AtomicInteger();
    var warmUp = new WarmUp(/* isWanted= */ true);

    warmUp.start(areReplicasStarting::get, realCalls::get, List.of());
    await().during(Duration.ofMillis(300)).until(() -> !isRehearsing());
    assertThat(warmUp.isCold()).isTrue();

    areReplicasStarting.set(false);
    await().until(RehearsalTest::isRehearsing);
    realCalls.set(10_000);
    await().until(() -> !isRehearsing() && !warmUp.isCold());
  }

  @Test
  void realCallsAreKeptWaiting_noRoundIsPlayedUntilTheirLoopIsPromptAgain() {
    var isLate = new AtomicBoolean(true);
    var realCalls = new AtomicInteger(1);
    Executor loop =
        task -> {
          if (!isLate.get()) {
            task.run();
          }
        };
    var warmUp = new WarmUp(/* isWanted= */ true);

    warmUp.start(() -> false, realCalls::get, List.of(loop));
    await().during(Duration.ofSeconds(2)).until(() -> !isPlaying());

    isLate.set(false);
    await().until(RehearsalTest::isPlaying);
    realCalls.set(10_000);
    await().until(() -> !isRehearsing() && !warmUp.isCold());
  }

  /** Its edge would give the silent clients up, and the next round would fail. */
  @Test
  void realCallsAreKeptWaitingForLong_theRehearsalEnds() {
    var warmUp = new WarmUp(/* isWanted= */ true, Duration.ofSeconds(2), CpuLoad::current);

    warmUp.start(() -> false, () -> 1, List.of(_ -> {}));

    await().atMost(Duration.ofSeconds(15)).until(() -> !warmUp.isCold());
    assertThat(isPlaying()).isFalse();
  }

  @Test
  void coresAreFull_andNoRealCallHasCome_theRehearsalStopsAfterItsFirstRounds() {
    var warmUp = new WarmUp(/* isWanted= */ true, Duration.ofHours(1), () -> cpuLoad);
    var realCalls = new AtomicInteger();
    cpuLoad = CpuLoad.FULL;

    warmUp.start(() -> false, realCalls::get, List.of());
    try {
      await().atMost(PATIENCE).until(() -> !warmUp.isCold() && isRehearsing());
      await().atMost(PATIENCE).during(Duration.ofSeconds(2)).until(() -> !isPlaying());

      cpuLoad = CpuLoad.MODERATE;
      await().atMost(PATIENCE).until(RehearsalTest::isPlaying);
    } finally {
      realCalls.set(10_000);
    }
  }

  @Test
  void replicasStartForLongOnFullCores_noRoundIsPlayedUntilThereIsRoom() {
    var warmUp = new WarmUp(/* isWanted= */ true, Duration.ofHours(1), () -> cpuLoad);
    var realCalls = new AtomicInteger();
    cpuLoad = CpuLoad.FULL;

    warmUp.start(() -> true, realCalls::get, List.of());
    try {
      await().atMost(PATIENCE).until(RehearsalTest::isRehearsing);
      await().atMost(PATIENCE).during(Duration.ofSeconds(3)).until(() -> !isPlaying());

      cpuLoad = CpuLoad.MODERATE;
      await().atMost(PATIENCE).until(RehearsalTest::isPlaying);
    } finally {
      realCalls.set(10_000);
    }
  }

  @Test
  void warmUpIsTurnedOff_theNodeIsNeverCold() {
    assertThat(new WarmUp(/* isWanted= */ false).isCold()).isFalse();
  }

  private static boolean isPlaying() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Stream::of)
        .anyMatch(frame -> frame.getMethodName().equals("playRound"));
  }

  private static boolean isRehearsing() {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().startsWith("rehearsal"));
  }
}
