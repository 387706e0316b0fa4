package io.tenure.raft.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every entry here has a megabyte, so an index is also a size. */
class LogRetentionTest {
  private static final long MB = 1 << 20;
  private static final long INTERVAL_MB = 4;

  private final LogRetention retention = new LogRetention(INTERVAL_MB * MB);

  @ParameterizedTest
  @CsvSource({
    // The shard in MB; writes, link and the follower's disk in MB/s; seconds awake, then paused.
    "200, 3, 6, 1000, 1, 0",
    "60, 1, 30, 2, 1, 0",
    "100000, 19, 20, 25, 1, 0",
    "5000, 1, 20, 100, 5, 60"
  })
  void linkIsFasterThanTheWrites_theFollowerArrives_andTheLogStaysInProportionToTheShard(
      long shardMb, long writesMb, long linkMb, long diskMb, long awake, long paused) {
    long head = 100;
    long checkpoint = head;
    long firstKept = head;
    long fetchedCheckpoint = 0;
    long fetchedMb = 0;
    long checkedMb = 0;
    long saved = 0;
    int downloads = 0;
    retention.checkpointed(checkpoint, shardMb * MB);
    for (long second = 0; saved < head; second++) {
      long now = seconds(second);
      head += writesMb;
      boolean isAwake = second % (awake + paused) < awake;
      Map<String, Long> acknowledged = Map.of();
      if (isAwake && saved >= firstKept) {
        saved = Math.min(head, saved + linkMb);
        acknowledged = Map.of("c", saved);
      } else if (isAwake) {
        if (fetchedCheckpoint != checkpoint) {
          fetchedCheckpoint = checkpoint;
          fetchedMb = 0;
          checkedMb = 0;
          assertThat(++downloads).isLessThanOrEqualTo(paused == 0 ? 1 : 2);
        }
        retention.fetching("c", now);
        fetchedMb += linkMb;
        checkedMb += fetchedMb >= shardMb ? diskMb : 0;
        saved = checkedMb >= shardMb ? checkpoint : 0;
      }
      retention.observe(acknowledged, head, now);
      if (head - checkpoint >= INTERVAL_MB && !retention.holdsBack((head - checkpoint) * MB, now)) {
        firstKept = checkpoint;
        checkpoint = head;
        retention.checkpointed(checkpoint, shardMb * MB);
      }
      assertThat(head - firstKept).isLessThan(4 * shardMb);
    }
  }

  @Test
  void theLogOutgrowsTheFreeSpace_itIsKeptForNobody() {
    retention.checkpointed(10, 1000 * MB);
    retention.fetching("c", 0);
    retention.notePeers(List.of(0L));
    retention.noteFreeBytes(400 * MB);

    assertThat(retention.holdsBack(399 * MB, 0)).isTrue();
    assertThat(retention.isWorthKeeping(399 * MB)).isTrue();
    assertThat(retention.holdsBack(400 * MB, 0)).isFalse();
    assertThat(retention.isWorthKeeping(400 * MB)).isFalse();
  }

  @Test
  void followerNeverFinishes_theLogIsBoundedByTheShardsSize() {
    retention.checkpointed(10, 1000 * MB);
    retention.fetching("c", 0);

    assertThat(retention.holdsBack(3999 * MB, 0)).isTrue();
    assertThat(retention.holdsBack(4000 * MB, 0)).isFalse();
  }

  @Test
  void followerDies_itIsAwaitedForAsLongAsItHadWorked() {
    retention.checkpointed(10, 1000 * MB);
    retention.fetching("c", 0);
    retention.fetching("c", seconds(100));

    assertThat(retention.holdsBack(MB, seconds(199))).isTrue();
    assertThat(retention.holdsBack(MB, seconds(201))).isFalse();
  }

  @Test
  void followerKeptUpUntilItDied_nothingIsKeptForIt() {
    retention.observe(Map.of("c", 5L), 6, 0);
    retention.observe(Map.of("c", 8L), 9, 1);
    retention.checkpointed(10, 1000 * MB);

    assertThat(retention.holdsBack(MB, 2)).isFalse();
  }

  private static long seconds(long count) {
    return Duration.ofSeconds(count).toNanos();
  }
}
