package io.tenure.raft.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Timeouts;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckQuorumTest {
  private static final long SECOND = 1_000_000_000;
  private static final List<String> VOTERS = List.of("a", "b", "c");

  private final CheckQuorum checkQuorum =
      new CheckQuorum("a", Timeouts.DEFAULT.electionNanos(), 10 * SECOND);

  @Test
  void nobodyAnswersANewLeader_itHasOneTimeOut() {
    assertThat(checkQuorum.hasLost(VOTERS, 13 * SECOND)).isFalse();
    assertThat(checkQuorum.hasLost(VOTERS, 13 * SECOND + 1)).isTrue();
    assertThat(checkQuorum.hasLost(List.of(), 20 * SECOND)).isFalse();
  }

  /** The coordinator relies on this when it removes a dead node. */
  @Test
  void nobodyAnswers_theLeaderGivesUpInTheTimeThatOthersArePromised() {
    long oneTickToNoticeAndOneToSaySo = SECOND / 2;
    long waitNanos = Timeouts.DEFAULT.leaderWithoutQuorumNanos() - oneTickToNoticeAndOneToSaySo;

    assertThat(checkQuorum.hasLost(VOTERS, 10 * SECOND + waitNanos + 1)).isTrue();
  }

  @Test
  void oneFollowerAnswers_thatIsAQuorumOnlyOfVotersThatIncludeBoth() {
    checkQuorum.heard("b", 20 * SECOND);

    assertThat(checkQuorum.hasLost(VOTERS, 23 * SECOND)).isFalse();
    assertThat(checkQuorum.hasLost(List.of("a", "c", "d"), 23 * SECOND)).isTrue();
    assertThat(checkQuorum.hasLost(List.of("b", "c", "d"), 23 * SECOND)).isTrue();
    assertThat(checkQuorum.hasLost(VOTERS, 23 * SECOND + 1)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLeaderHearsNobodyAndKeepsPausing_itStillGivesUp(boolean hasEverHeard) {
    if (hasEverHeard) {
      checkQuorum.heard("b", 10 * SECOND + 1);
    }

    for (int second = 11; second <= 25; second++) {
      checkQuorum.tick(second * SECOND);
    }

    assertThat(checkQuorum.hasLost(VOTERS, 25 * SECOND)).isTrue();
  }

  @Test
  void theLeaderKeepsPausingForLong_andHearsAFollowerNowAndThen_itStays() {
    for (int pause = 1; pause <= 100; pause++) {
      long nowNanos = (10 + 5L * pause) * SECOND;
      checkQuorum.tick(nowNanos);
      assertThat(checkQuorum.hasLost(VOTERS, nowNanos)).isFalse();
      if (pause % 10 == 0) {
        checkQuorum.heard("b", nowNanos + 1);
      }
    }
  }

  @Test
  void theLeaderItselfStoodStill_itsFollowersGetAnotherTimeOut() {
    checkQuorum.tick(14 * SECOND);
    assertThat(checkQuorum.hasLost(VOTERS, 14 * SECOND)).isFalse();

    for (int quarter = 1; quarter <= 13; quarter++) {
      checkQuorum.tick(14 * SECOND + quarter * SECOND / 4);
    }
    assertThat(checkQuorum.hasLost(VOTERS, 17 * SECOND + SECOND / 4)).isTrue();
  }
}
