package io.tenure.host.turn;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.host.state.CachedRange;
import io.tenure.host.state.RowCount;
import io.tenure.host.state.StateCache;
import io.tenure.host.turn.Holes.Span;
import io.tenure.host.turn.TurnWrites.Write;
import io.tenure.runtime.Rows;
import io.tenure.runtime.TurnState.NotLoaded;
import io.tenure.runtime.TurnState.Vicinity;
import io.tenure.runtime.values.ByteSpan;
import io.tenure.wire.Load;
import io.tenure.wire.StateKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * One read of several rows: what the cache has, with the turn's own writes laid over it.
 *
 * @param writes null if the turn has none
 */
record RowReader(Turn turn, StateCache cache, TurnWrites writes) {
  private static final int MOST_KEYS_TO_LOAD = 1 << 10;
  private static final int MOST_KEY_BYTES_TO_LOAD = 48 << 10;

  List<ByteString> getAll(List<ByteString> keys) {
    List<ByteString> values = new ArrayList<>(keys.size());
    long heldBytes = 0;
    for (int i = 0; i < keys.size(); i++) {
      Write written = writes == null ? null : writes.find(keys.get(i).toByteArray());
      ByteString value = written != null ? written.value : storedValue(keys, i);
      heldBytes += value == null ? 0 : value.size();
      requireRoomFor(heldBytes);
      values.add(value);
    }
    return values;
  }

  /** The value that one of the keys had before this turn. A miss fetches the later keys too. */
  private ByteString storedValue(List<ByteString> keys, int index) {
    byte[] key = keys.get(index).toByteArray();
    CachedRange stretch;
    while ((stretch = cache.stretchAt(key)) == null) {
      Load.Builder load = loadOf(keys.get(index), StateKeys.END, 1);
      int end = Math.min(keys.size(), index + MOST_KEYS_TO_LOAD);
      for (int i = index + 1, bytes = 0; i < end && bytes < MOST_KEY_BYTES_TO_LOAD; i++) {
        if (cache.stretchAt(keys.get(i).toByteArray()) == null) {
          load.addFurtherKeys(keys.get(i));
          bytes += keys.get(i).size();
        }
      }
      var _ = turn.load(load.build());
    }
    return stretch.get(key);
  }

  Rows group(ByteString from, ByteString to, Supplier<Vicinity> vicinity) {
    byte[] lower = ByteSpan.arrayOf(from);
    byte[] upper = ByteSpan.arrayOf(to);
    var found = new Rows(Turn.LEAST_TO_LOAD);
    boolean hasLoaded = false;
    while (readKnown(lower, upper, Integer.MAX_VALUE, /* downwards= */ false, found) != null) {
      Vicinity around = vicinity.get();
      // A host that is short of memory may drop each load before the next, so only one starts
      // early.
      byte[] start = hasLoaded ? lower : around.from().toByteArray();
      hasLoaded = true;
      byte[] firstUnknown = cache.readUp(start, upper, Long.MAX_VALUE, found);
      found.clear();
      Load.Builder load = loadOf(ByteString.copyFrom(firstUnknown), around.to(), Integer.MAX_VALUE);
      var _ = turn.load(load.setMostBytes(around.bytes()).build());
    }
    return found;
  }

  List<Map.Entry<ByteString, ByteString>> range(
      ByteString from, ByteString to, int limit, boolean downwards) {
    byte[] lower = ByteSpan.arrayOf(from);
    byte[] upper = ByteSpan.arrayOf(to);
    if (limit <= 0 || Arrays.compareUnsigned(lower, upper) >= 0) {
      return List.of();
    }
    var found = new Rows(Math.min(limit, Turn.LEAST_TO_LOAD));
    long heldBytes = 0;
    // The turn may have deleted all that a load brings, so each asks for more than the last.
    for (int least = Turn.LEAST_TO_LOAD; ; least = Math.min(2 * least, MOST_KEYS_TO_LOAD)) {
      int before = found.size();
      byte[] gap = readKnown(lower, upper, limit, downwards, found);
      if (found.size() >= limit || gap == null) {
        return found;
      }
      for (int row = before; row < found.size(); row++) {
        heldBytes += found.bytesOf(row) + Turn.ENTRY_OVERHEAD_BYTES;
      }
      requireRoomFor(heldBytes);
      lower = downwards ? lower : gap;
      upper = downwards ? gap : upper;
      ByteString border = ByteString.copyFrom(gap);
      int more = Math.max(limit - found.size(), least);
      Load.Builder rest = downwards ? loadOf(from, border, more) : loadOf(border, to, more);
      var _ = turn.load(rest.setDownwards(downwards).build());
    }
  }

  /**
   * Adds entries until there are so many. Returns the key at which the cache's knowledge ended
   * before that, or null. Each step reads the cache up to the next write, and passes that.
   */
  private byte[] readKnown(byte[] from, byte[] to, int limit, boolean downwards, Rows found) {
    byte[] lower = from;
    byte[] upper = to;
    Span passed = null;
    int foundBeforePassed = -1;
    while (true) {
      Write write = nextWrite(lower, upper, downwards);
      byte[] gap =
          downwards
              ? cache.readDown(
                  write == null ? lower : Holes.keyAfter(write.key), upper, limit, found)
              : cache.readUp(lower, write == null ? upper : write.key, limit, found);
      if (write == null || gap != null || found.size() >= limit) {
        return gap;
      }

      boolean followsHole = found.size() == foundBeforePassed;
      foundBeforePassed = found.size();
      if (write.value != null) {
        found.add(keyOf(write), write.value);
        passed = Span.of(write.key);
      } else {
        passed = holeAt(write, followsHole ? passed : null, downwards);
      }
      lower = downwards ? lower : passed.to();
      upper = downwards ? passed.from() : upper;
    }
  }

  private Write nextWrite(byte[] lower, byte[] upper, boolean downwards) {
    if (writes == null) {
      return null;
    }
    return downwards ? writes.lastWithin(lower, upper) : writes.firstWithin(lower, upper);
  }

  /** Joins it to the hole that the read has just passed, unless that is null. */
  private Span holeAt(Write deletion, Span passed, boolean downwards) {
    Holes holes = writes.holes();
    Span hole = holes.around(deletion.key);
    if (passed == null) {
      return hole;
    }
    return downwards ? holes.join(hole, passed) : holes.join(passed, hole);
  }

  long count(ByteString from, ByteString to) {
    List<Write> written = writtenWithin(ByteSpan.arrayOf(from), ByteSpan.arrayOf(to));
    List<ByteString> keys = written.stream().map(RowReader::keyOf).toList();
    long added = 0;
    for (int i = 0; i < keys.size(); i++) {
      added += (written.get(i).value != null ? 1 : 0) - (storedValue(keys, i) != null ? 1 : 0);
    }
    RowCount stored = cache.count(from, to);
    while (!stored.to().equals(to)) {
      var _ = turn.load(loadOf(stored.to(), to, Integer.MAX_VALUE).setOnlyCounts(true).build());
      stored = cache.count(from, to);
    }
    return stored.rows() + added;
  }

  private List<Write> writtenWithin(byte[] from, byte[] to) {
    return writes == null ? List.of() : writes.within(from, to);
  }

  private static ByteString keyOf(Write write) {
    return UnsafeByteOperations.unsafeWrap(write.key);
  }

  static Load.Builder loadOf(ByteString from, ByteString to, int limit) {
    return Load.newBuilder().setFrom(from).setTo(to).setLimit(limit);
  }

  private void requireRoomFor(long heldBytes) {
    if (heldBytes > Turn.MOST_HELD_BYTES) {
      turn.failWith(Turn.READS_TOO_MUCH);
      throw new NotLoaded();
    }
  }
}
