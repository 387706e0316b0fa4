package io.tenure.host.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.host.lease.ClaimQueue.Rank;
import io.tenure.loop.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClaimQueueTest {
  private static final int FIRST_WINDOW = 4096;

  private final ManualLoop loop = new ManualLoop();
  private final List<String> sent = new ArrayList<>();
  private final ClaimQueue<String> queue =
      new ClaimQueue<>(loop, Duration.ofMillis(400), sent::addAll, it -> !it.equals("expired"));

  @Test
  void claimsOfAFailoverWait_newNamesGoOnlyAfterThem() {
    add("new", Rank.NEW_NAME, 1);
    add("old", Rank.OLD_NAME, FIRST_WINDOW + 1);
    assertThat(takeSent()).hasSize(FIRST_WINDOW).containsOnly("old");

    queue.answered(Rank.OLD_NAME, loop.nanoTime() - 1);

    assertThat(takeSent()).containsExactly("old", "new");
  }

  @Test
  void commitsAreALittleOverTheirTarget_aFailoversClaimsStillGetMoreRoom() {
    add("old", Rank.OLD_NAME, 60_000);

    for (int round = 0; round < 5; round++) {
      long sentNanos = loop.nanoTime();
      List<String> underWay = takeSent();
      loop.runFor(480);
      underWay.forEach(_ -> queue.answered(Rank.OLD_NAME, sentNanos));

      assertThat(underWay).hasSizeGreaterThanOrEqualTo(FIRST_WINDOW + 500 * round);
    }
  }

  @Test
  void manyNewNamesHaveWaitedLong_furtherOnesAreRefused_butNoOldOne() {
    add("new", Rank.NEW_NAME, 2000);
    assertThat(queue.admits(Rank.NEW_NAME)).isTrue();

    loop.runFor(1100);

    assertThat(queue.admits(Rank.NEW_NAME)).isFalse();
    assertThat(queue.admits(Rank.OLD_NAME)).isTrue();
  }

  @Test
  void answersComeLate_fewerClaimsLeave_andNoneWhoseCallsHaveExpired() {
    long sentNanos = loop.nanoTime();
    add("expired", Rank.NEW_NAME, 1000);
    add("wanted", Rank.NEW_NAME, 1000);
    List<String> first = takeSent();
    loop.runFor(1100);

    first.forEach(_ -> queue.answered(Rank.NEW_NAME, sentNanos));

    assertThat(takeSent()).containsOnly("wanted").hasSize(first.size() / 2);
  }

  @Test
  void manyClaimsKeepBeingPutOff_theirRepeatsAreSpreadOut() {
    for (int i = 0; i < 1000; i++) {
      queue.repeatLater("put off", Rank.OLD_NAME);
    }

    assertThat(takeSent()).hasSizeBetween(1, 10);
    loop.runFor(200);
    assertThat(takeSent()).hasSizeGreaterThanOrEqualTo(990);
  }

  private void add(String claim, Rank rank, int count) {
    for (int i = 0; i < count; i++) {
      queue.add(claim, rank);
    }
  }

  private List<String> takeSent() {
    loop.runFor(1);
    List<String> taken = List.copyOf(sent);
    sent.clear();
    return taken;
  }
}
