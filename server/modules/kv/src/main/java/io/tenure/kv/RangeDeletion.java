package io.tenure.kv;

import io.tenure.kv.WriteBuffer.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Ranges of one series that are deleted together, so that its rows are visited only once. */
final class RangeDeletion implements Consumer<WriteBuffer> {
  private final byte[] series;
  private final List<Range> ranges = new ArrayList<>(1);

  RangeDeletion(byte[] series, byte[] from, byte[] to) {
    this.series = series;
    add(from, to);
  }

  boolean isIn(byte[] otherSeries) {
    return Arrays.equals(series, otherSeries);
  }

  void add(byte[] from, byte[] to) {
    ranges.add(new Range(from, to));
  }

  @Override
  public void accept(WriteBuffer buffer) {
    buffer.deleteRangesIn(series, Range.union(ranges));
  }
}
