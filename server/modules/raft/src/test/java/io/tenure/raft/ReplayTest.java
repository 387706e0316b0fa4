package io.tenure.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplayTest {
  private final Replay replay = new Replay();

  @Test
  void logGrowsDuringALongReplay_itIsOverOnlyOnceThatIsAppliedToo() {
    assertThat(isOverAt(0, 0, 1000)).isFalse();
    assertThat(isOverAt(3000, 1000, 1300)).isFalse();
    assertThat(isOverAt(3250, 1200, 1325)).isFalse();
    assertThat(isOverAt(3500, 1340, 1350)).isTrue();
  }

  @Test
  void tailIsCutOff_itDoesNotWaitForThoseEntries() {
    assertThat(isOverAt(0, 90, 100)).isFalse();
    assertThat(isOverAt(5000, 95, 95)).isTrue();
  }

  private boolean isOverAt(long millis, long appliedIndex, long lastIndex) {
    replay.observe(appliedIndex, lastIndex, MILLISECONDS.toNanos(millis));
    return replay.isOver();
  }
}
