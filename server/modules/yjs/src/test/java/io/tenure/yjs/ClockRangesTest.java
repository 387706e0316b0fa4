package io.tenure.yjs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockRangesTest {
  private static final int CLOCKS = 30_000;

  /** Most ranges are short, so that there are many blocks. A few swallow several blocks at once. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void rangesArriveInRandomOrder_itAnswersAsASetOfBitsDoes(int seed) {
    var random = new Random(seed);
    var ranges = new ClockRanges();
    var bits = new BitSet();
    for (int step = 1; step <= 10_000; step++) {
      int start = random.nextInt(CLOCKS);
      int end = start + random.nextInt(step % 2_000 == 0 ? CLOCKS / 4 : 4);
      boolean isNew = bits.nextClearBit(start) < end;
      bits.set(start, end);

      assertThat(ranges.add(start, end)).isEqualTo(isNew);

      int clock = random.nextInt(CLOCKS);
      long change = bits.get(clock) ? bits.nextClearBit(clock) : bits.nextSetBit(clock);
      assertThat(ranges.contains(clock)).isEqualTo(bits.get(clock));
      assertThat(ranges.nextChangeAfter(clock)).isEqualTo(change < 0 ? Long.MAX_VALUE : change);
      if (step % 500 == 0) {
        List<List<Long>> found = new ArrayList<>();
        ranges.forEach((from, to) -> found.add(List.of(from, to)));
        assertThat(found).isEqualTo(rangesIn(bits)).hasSize(ranges.rangeCount());
      }
    }
  }

  private static List<List<Long>> rangesIn(BitSet bits) {
    List<List<Long>> ranges = new ArrayList<>();
    for (int start = bits.nextSetBit(0); start >= 0; ) {
      int end = bits.nextClearBit(start);
      ranges.add(List.of((long) start, (long) end));
      start = bits.nextSetBit(end);
    }
    return ranges;
  }
}
