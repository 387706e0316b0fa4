package io.tenure.raft.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StormTest {
  private static final int SEEDS = Integer.getInteger("raft.seeds", 200);

  @Test
  void everySeed_keepsTheInvariants_andEndsInProgress() {
    Map<String, Integer> counts = new TreeMap<>();
    for (long seed = 1; seed <= SEEDS; seed++) {
      try {
        new Storm().apply(seed).forEach((what, count) -> counts.merge(what, count, Integer::sum));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(counts)
        .containsOnlyKeys(
            "changes of voters",
            "checkpoints installed",
            "hand-overs",
            "partial leaders",
            "reads",
            "tails replaced")
        .allSatisfy((_, count) -> assertThat(count).isGreaterThan(SEEDS / 10));
  }

  @ParameterizedTest
  @CsvSource({
    "Ballot.isSaved, true",
    "Ballot.isFree, true",
    "Roles.isUpToDate, true",
    "Following.continues, true",
    "Following.isOnDisk, true",
    "ReplicaLog.isCurrent, true",
    "Voters.areChanging, false",
    "VoterChange.isCommitted, true",
    "Canvass.isWon, true",
    "Feed.isOverdue, false"
  })
  void aRuleIsBroken_someSeedShowsIt(String rule, boolean answer) throws ClassNotFoundException {
    Class<?> storm = new PlantedBug(rule, answer).loadClass(Storm.class.getName());
    assertThatThrownBy(
            () -> {
              for (long seed = 1; seed <= SEEDS; seed++) {
                ((LongFunction<?>) storm.getConstructor().newInstance()).apply(seed);
              }
            })
        .isInstanceOfAny(AssertionError.class, RuntimeException.class);
  }
}
