package io.tenure.host.idempotency;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.KeyRecord;
import io.tenure.wire.Lease;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecentKeysTest {
  private static final long LONG_AFTER_NANOS = Duration.ofMinutes(1).toNanos();

  private final RecentKeys recent = new RecentKeys(1);
  private final KeyCheck owner = new KeyCheck(Lease.getDefaultInstance());

  @Test
  void whileTheRingGrowsAndShrinks_exactlyTheUnsavedKeysAreFound() {
    int added = 0;
    for (int unsaved : new int[] {3, 1000, 700, 50, 9, 2, 400, 0}) {
      for (int i = 0; i < unsaved; i++) {
        added++;
        recent.add(owner, record("key " + added, added), added, added, 0);
      }
      int applied = added - unsaved;
      recent.forgetOld(applied, LONG_AFTER_NANOS);
      for (int i = 1; i <= added; i++) {
        assertThat(recent.find(owner, "key " + i))
            .isEqualTo(i > applied ? record("key " + i, i) : null);
      }
    }
    assertThat(recent.bytes()).isZero();
  }

  @Test
  void keyThatIsRecordedAgain_hasItsLatestRecord_alsoOnceTheFirstIsForgotten() {
    recent.add(owner, record("key", 1), 5, 1, 0);
    recent.add(owner, record("key", 2), 5, 2, 0);
    assertThat(recent.find(owner, "key")).isEqualTo(record("key", 2));

    recent.forgetOld(1, LONG_AFTER_NANOS);
    assertThat(recent.find(owner, "key")).isEqualTo(record("key", 2));
    assertThat(recent.find(new KeyCheck(Lease.getDefaultInstance()), "key")).isNull();
  }

  private static KeyRecord record(String key, long fingerprint) {
    return KeyRecord.newBuilder().setKey(key).setFingerprint(fingerprint).build();
  }
}
