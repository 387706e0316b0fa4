package io.tenure.raft.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Timeouts;
import java.util.List;
import org.junit.jupiter.api.Test;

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
