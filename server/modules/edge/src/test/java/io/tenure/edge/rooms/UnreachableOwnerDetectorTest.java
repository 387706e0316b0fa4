package io.tenure.edge.rooms;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.routing.Hint;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnreachableOwnerDetectorTest {
  private final UnreachableOwnerDetector stranding = new UnreachableOwnerDetector();

  @Test
  void oneTenancyIsConfirmedForFifteenSeconds_itIsProven() {
    assertThat(isProvenBetween(0, 14, 7)).isFalse();
    assertThat(isProvenBetween(15, 15, 7)).isTrue();
  }

  @Test
  void theShardIsSilentInBetween_thatTimeHardlyCounts() {
    assertThat(isProvenBetween(0, 2, 7)).isFalse();
    assertThat(isProvenBetween(600, 602, 7)).isFalse();
  }

  @Test
  void anotherTenancyHasTheLease_theCountStartsAgain() {
    assertThat(isProvenBetween(0, 10, 7)).isFalse();
    assertThat(isProvenBetween(11, 21, 8)).isFalse();
  }

  private boolean isProvenBetween(int firstSecond, int lastSecond, long tenancy) {
    var holder = new Hint(2, "host", tenancy, 1);
    return IntStream.rangeClosed(firstSecond, lastSecond)
        .anyMatch(second -> stranding.isProvenBy(holder, SECONDS.toNanos(second)));
  }
}
