package io.tenure.host.usage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Objects begin in region a. Each is called from a or b, and moves as soon as that is reported. */
class RemoteCallersTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final RemoteCallers inA = new RemoteCallers();
  private final RemoteCallers inB = new RemoteCallers();
  private final BitSet livesInB = new BitSet();
  private long moves;
  private long calls;
  private long remoteCalls;

  @Test
  void callersShift_everyObjectFollowsOnce() {
    run(600, 500, () -> call(random.nextInt(100), random.nextInt(20) > 0));

    assertThat(moves).isEqualTo(100);
    assertThat(remoteCalls).isLessThan(calls / 10);
  }

  @Test
  void callersAreSplitEvenly_nothingMoves() {
    run(3600, 500, () -> call(random.nextInt(100), random.nextBoolean()));

    assertThat(moves).isZero();
  }

  /** An object's calls fall with its rank, and the users of every other object are in b. */
  @Test
  void aMillionObjectsWereImported_theBusyOnesWhoseUsersAreElsewhereMove() {
    run(
        600,
        5000,
        () -> {
          int rank = (int) Math.pow(1_000_000, random.nextDouble());
          call(rank, rank % 2 == 1);
        });

    assertThat(livesInB.stream()).hasSize((int) moves).allMatch(rank -> rank % 2 == 1);
    assertThat(livesInB.get(0, 500).cardinality()).isEqualTo(250);
  }

  /**
   * A host does not hear that a move has failed, as it does during a transfer of shares. A proposal
   * in each window is wanted then.
   */
  @Test
  void movesKeepFailing_eachIsSoonProposedAgain_expectedToFail() {
    List<Integer> proposedAtSeconds = new ArrayList<>();

    for (int second = 0; second < 200; second += RemoteCallers.WINDOW_SECONDS) {
      for (int i = 0; i < 100; i++) {
        if (inA.countFrom("b", "chat/x") > 0) {
          proposedAtSeconds.add(second);
        }
      }
      inA.endWindow();
    }

    assertThat(proposedAtSeconds).containsExactly(15, 30, 60, 120);
  }

  private void run(int seconds, int callsPerSecond, Runnable call) {
    for (int window = 0; window < seconds / RemoteCallers.WINDOW_SECONDS; window++) {
      for (int i = 0; i < callsPerSecond * RemoteCallers.WINDOW_SECONDS; i++) {
        call.run();
      }
      inA.endWindow();
      inB.endWindow();
    }
  }

  private void call(int object, boolean isFromB) {
    RemoteCallers host = livesInB.get(object) ? inB : inA;
    String name = "chat/" + object;
    calls++;
    if (isFromB == livesInB.get(object)) {
      host.countAtHome(name);
      return;
    }
    remoteCalls++;
    if (host.countFrom(isFromB ? "b" : "a", name) > 0) {
      livesInB.flip(object);
      moves++;
    }
  }
}
