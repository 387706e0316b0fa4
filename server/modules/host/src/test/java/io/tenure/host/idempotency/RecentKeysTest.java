package io.tenure.host.idempotency;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.wire.CallerKeys;
import io.tenure.wire.CommitKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Lease;
import java.time.Duration;
import java.util.Locale;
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
        recent.add(owner, CommitKey.of(record("key " + added, added)), added, 0);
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
    recent.add(owner, CommitKey.of(record("key", 1)), 1, 0);
    recent.add(owner, CommitKey.of(record("key", 2)), 2, 0);
    assertThat(recent.find(owner, "key")).isEqualTo(record("key", 2));

    recent.forgetOld(1, LONG_AFTER_NANOS);
    assertThat(recent.find(owner, "key")).isEqualTo(record("key", 2));
    assertThat(recent.find(new KeyCheck(Lease.getDefaultInstance()), "key")).isNull();
  }

  @Test
  void recordsOfAnySize_comeBackWhole_andSoDoTheirMarkers() {
    for (int size : new int[] {0, 100, 5000, 100_000, 7}) {
      String key = "0199c82c-c000-7000-8000-%012d".formatted(size);
      KeyRecord record =
          record(key, size).toBuilder()
              .setValue(ByteString.copyFromUtf8("v".repeat(size)))
              .setMarkerKey(CallerKeys.scoped("", key))
              .build();
      recent.add(owner, CommitKey.of(record), 1, 0);

      assertThat(recent.find(owner, key)).isEqualTo(record);
      assertThat(recent.find(owner, key.toUpperCase(Locale.ROOT))).isNull();
      assertThat(recent.find(owner, record.getMarkerKey()))
          .isEqualTo(CallerKeys.markersOf(record).getFirst());
    }
  }

  private static KeyRecord record(String key, long fingerprint) {
    return KeyRecord.newBuilder().setKey(key).setFingerprint(fingerprint).build();
  }
}
