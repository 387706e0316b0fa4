package io.tenure.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ContactTest {
  private static final long SECOND = 1_000_000_000;
  private static final List<String> VOTERS = List.of("a", "b", "c");

  private final Contact contact = new Contact("a", 10 * SECOND);

  @Test
  void nobodyAnswersANewLeader_itHasOneTimeOut() {
    assertThat(contact.hasLost(VOTERS, 13 * SECOND)).isFalse();
    assertThat(contact.hasLost(VOTERS, 13 * SECOND + 1)).isTrue();
    assertThat(contact.hasLost(List.of(), 20 * SECOND)).isFalse();
  }

  @Test
  void oneFollowerAnswers_thatIsAQuorumOnlyOfVotersThatIncludeBoth() {
    contact.heard("b", 20 * SECOND);

    assertThat(contact.hasLost(VOTERS, 23 * SECOND)).isFalse();
    assertThat(contact.hasLost(List.of("a", "c", "d"), 23 * SECOND)).isTrue();
    assertThat(contact.hasLost(List.of("b", "c", "d"), 23 * SECOND)).isTrue();
    assertThat(contact.hasLost(VOTERS, 23 * SECOND + 1)).isTrue();
  }

  @Test
  void theLeaderItselfStoodStill_itsFollowersGetAnotherTimeOut() {
    contact.tick(14 * SECOND);
    assertThat(contact.hasLost(VOTERS, 14 * SECOND)).isFalse();

    for (int quarter = 1; quarter <= 13; quarter++) {
      contact.tick(14 * SECOND + quarter * SECOND / 4);
    }
    assertThat(contact.hasLost(VOTERS, 17 * SECOND + SECOND / 4)).isTrue();
  }
}
