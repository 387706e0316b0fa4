package io.tenure.kv;

import io.tenure.kv.WriteBuffer.DeletedRange;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Tells which of a buffer's rows its later deletions of ranges hide. They must come in order. */
final class HiddenRows {
  private final PackedRows rows;
  private final Queue<DeletedRange> ahead;

  /** The ranges that have begun, latest deletion first. Those behind the first may have ended. */
  private final Queue<DeletedRange> begun =
      new PriorityQueue<>(Comparator.comparingInt(it -> -it.earlierRows()));

  HiddenRows(PackedRows rows, List<DeletedRange> deleted) {
    this.rows = rows;
    this.ahead =
        new ArrayDeque<>(
            deleted.stream()
                .sorted(Comparator.comparing(DeletedRange::range, WriteBuffer.Range.ORDER))
                .toList());
  }

  boolean includes(int row) {
    while (!ahead.isEmpty() && rows.compare(row, 0, ahead.element().range().from()) >= 0) {
      begun.add(ahead.remove());
    }
    while (!begun.isEmpty() && rows.compare(row, 0, begun.element().range().to()) >= 0) {
      begun.remove();
    }
    return !begun.isEmpty() && row < begun.element().earlierRows();
  }
}
