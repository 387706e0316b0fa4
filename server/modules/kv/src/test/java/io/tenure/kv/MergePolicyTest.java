package io.tenure.kv;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.MergePolicy.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MergePolicyTest {
  private static final long MIB = 1 << 20;

  private final MergePolicy policy = new MergePolicy(10);

  /** Newest first. */
  private final List<Long> runs = new ArrayList<>();

  private long writtenBytes;
  private long mergedBytes;
  private int mostRuns;

  @Test
  void aTableGrowsAThousandfold_eachRowIsMergedAtMostThreeTimes() {
    var random = new Random(1);
    for (int i = 0; i < 2000; i++) {
      write(random.nextLong(5, 40) * MIB);
    }

    assertThat(mergedBytes).isBetween(writtenBytes, 3 * writtenBytes);
    assertThat(mostRuns).isLessThanOrEqualTo(MergePolicy.MANY_RUNS);
  }

  @Test
  void aLargeTableGetsAsMuchAgainInSmallRuns_itsOldRowsAreNotRewritten() {
    runs.add(10_000 * MIB);
    for (int i = 0; i < 500; i++) {
      write(20 * MIB);
    }

    assertThat(runs.getLast()).isEqualTo(10_000 * MIB);
  }

  @Test
  void eachRunIsSmallerThanTheLast_theyStayFew() {
    for (long bytes = 1L << 40; bytes > MIB; bytes = bytes * 4 / 5) {
      write(bytes);
    }

    assertThat(mostRuns).isEqualTo(MergePolicy.MANY_RUNS);
  }

  @Test
  void someRunsAreBeingMerged_noOtherMergeReachesAcrossThem() {
    long[] bytes = LongStream.range(0, 40).map(i -> i % 8 == 7 ? -1 : 20 * MIB).toArray();

    assertThat(policy.choose(bytes, _ -> true)).isEmpty();
    assertThat(MergePolicy.chooseToRelieve(bytes)).contains(new Span(0, 7, 140 * MIB));
  }

  private void write(long bytes) {
    runs.addFirst(bytes);
    writtenBytes += bytes;
    mostRuns = Math.max(mostRuns, runs.size());
    for (Optional<Span> due = due(); due.isPresent(); due = due()) {
      runs.subList(due.get().from(), due.get().to()).clear();
      runs.add(due.get().from(), due.get().bytes());
      mergedBytes += due.get().bytes();
    }
  }

  private Optional<Span> due() {
    long[] bytes = runs.stream().mapToLong(it -> it).toArray();
    return policy.choose(bytes, _ -> true).or(() -> MergePolicy.chooseToRelieve(bytes));
  }
}
