package io.tenure.yjs;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The union of the deletions in a document's pages. There may be millions, so unlike {@link
 * ClockRanges} this keeps them unsorted, and sorts them once.
 */
final class JoinedDeletions {
  private static final int CLIENT_OVERHEAD_BYTES = 512;

  private record Ranges(LongStream.Builder starts, LongStream.Builder ends) {}

  private final Map<Long, Ranges> clients = new TreeMap<>(Comparator.reverseOrder());
  private long count;

  void add(UpdateReader.Deletion deletion) {
    Ranges ranges =
        clients.computeIfAbsent(
            deletion.client(), _ -> new Ranges(LongStream.builder(), LongStream.builder()));
    ranges.starts.accept(deletion.start());
    ranges.ends.accept(deletion.end());
    count++;
  }

  long heldBytes() {
    return count * 2 * Long.BYTES + (long) clients.size() * CLIENT_OVERHEAD_BYTES;
  }

  /** Returns the second half of an update. */
  ByteString finish() {
    Encoder out = new Encoder().number(clients.size());
    clients.forEach((client, ranges) -> write(client, ranges, out));
    return out.finish();
  }

  /**
   * Once starts and ends are sorted apart, there is a gap wherever an end precedes a next start.
   */
  private static void write(long client, Ranges ranges, Encoder out) {
    long[] starts = ranges.starts.build().sorted().toArray();
    long[] ends = ranges.ends.build().sorted().toArray();
    int last = 0;
    for (int i = 1; i < starts.length; i++) {
      if (starts[i] > ends[last]) {
        starts[++last] = starts[i];
      }
      ends[last] = ends[i];
    }
    out.number(client).number(last + 1L);
    for (int i = 0; i <= last; i++) {
      out.number(starts[i]).number(ends[i] - starts[i]);
    }
  }
}
