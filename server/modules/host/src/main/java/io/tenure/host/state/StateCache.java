package io.tenure.host.state;

import static java.util.Arrays.compareUnsigned;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.runtime.Rows;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.KeyRange;
import io.tenure.wire.Page;
import io.tenure.wire.StateKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The part of an object's state that is in memory. Within a {@link CachedRange} it is the truth,
 * absent keys included, and newer than storage. Of the keys between stretches it knows nothing.
 *
 * <p>No empty stretch starts where another empty one ends. So a read visits at most two stretches
 * for each entry that it finds, however many entries have been deleted.
 */
public final class StateCache {
  /** Marks changes that no commit has yet, so that storage cannot give them back. */
  public static final long NO_BATCH_YET = Long.MAX_VALUE;

  private static final byte[] LOWEST_KEY = {};
  private static final byte[] END_OF_KEYS = StateKeys.END.toByteArray();

  /** What a stretch costs for being in the tree, with the keys at its two ends. */
  private static final int LATER_STRETCH_BYTES = 120;

  private static final int RECENT_TURNS = 16;

  /**
   * The rows that only an object's own code reads lie between these: entries and database pages.
   */
  private static final byte[] ENTRIES_START = StateKeys.LAZY.toByteArray();

  private static final byte[] ENTRIES_END = {StateKeys.ALARMS_CALL_LOG};

  /** The stretch that starts at the lowest key, or null. Most objects have no other. */
  private CachedRange first;

  /** The others by their starts, or null. */
  private TreeMap<byte[], CachedRange> later;

  /** The one of those that was found last, such as the end of a log. It may be null. */
  private CachedRange latest;

  /**
   * What {@link #count} has found so far, in ranges that have not been written since. Mostly null.
   */
  private List<RowCount> counts;

  private int bytes;
  private int turn;

  /** For an object that has never been written. */
  public static StateCache knownToBeEmpty() {
    var cache = new StateCache();
    cache.add(new CachedRange(LOWEST_KEY, END_OF_KEYS));
    return cache;
  }

  /** Roughly how much memory this takes. */
  public int bytes() {
    return bytes;
  }

  /**
   * Reads what lies so many links towards its first rows, to bring it into the processor's cache.
   */
  public int touch(int depth) {
    if (depth == 0 || first == null) {
      return bytes;
    }
    return first.touch(depth - 1) + (latest == null ? 0 : latest.touch(depth - 1));
  }

  public void startTurn() {
    turn++;
  }

  /** The stretch that has the key if the object does. Null if that is not known. */
  public CachedRange stretchAt(byte[] key) {
    if (first != null && first.endsAbove(key)) {
      return used(first);
    }
    CachedRange likely = latest;
    if (likely != null && !likely.startsAbove(key) && likely.endsAbove(key)) {
      return used(likely);
    }
    Map.Entry<byte[], CachedRange> found = later == null ? null : later.floorEntry(key);
    if (found == null || !found.getValue().endsAbove(key)) {
      return null;
    }
    latest = found.getValue();
    return used(found.getValue());
  }

  private CachedRange stretchJustBelow(byte[] key) {
    CachedRange stretch = orFirst(later == null ? null : later.lowerEntry(key));
    return stretch != null && compareUnsigned(key, stretch.to) <= 0 ? used(stretch) : null;
  }

  private CachedRange orFirst(Map.Entry<byte[], CachedRange> found) {
    return found == null ? first : found.getValue();
  }

  private CachedRange used(CachedRange stretch) {
    stretch.lastUsedTurn = turn;
    return stretch;
  }

  /**
   * Collects the entries of [from, to), lowest first, until there are so many. Returns the key at
   * which its knowledge ended before that, or null.
   */
  public byte[] readUp(byte[] from, byte[] to, long limit, Rows found) {
    for (byte[] key = from; compareUnsigned(key, to) < 0 && found.size() < limit; ) {
      CachedRange stretch = stretchAt(key);
      if (stretch == null) {
        return key;
      }
      stretch.touchKeys();
      int start = stretch.countBelow(key);
      int end =
          (int)
              Math.min(
                  stretch.countBelow(to),
                  start + Math.min(limit - found.size(), Integer.MAX_VALUE));
      stretch.touchRows(start, end);
      for (int i = start; i < end; i++) {
        stretch.addTo(found, i);
      }
      key = stretch.to;
    }
    return null;
  }

  /** The same, highest first. */
  public byte[] readDown(byte[] from, byte[] to, long limit, Rows found) {
    for (byte[] key = to; compareUnsigned(key, from) > 0 && found.size() < limit; ) {
      CachedRange stretch = stretchJustBelow(key);
      if (stretch == null) {
        return key;
      }
      stretch.touchKeys();
      int end = stretch.countBelow(key);
      int start = (int) Math.max(stretch.countBelow(from), end - (limit - found.size()));
      stretch.touchRows(start, end);
      for (int i = end - 1; i >= start; i--) {
        stretch.addTo(found, i);
      }
      key = stretch.from;
    }
    return null;
  }

  /**
   * Counts the rows of [from, to), as far as they are known. If the result ends before {@code to},
   * it is remembered, and a page that has the count of the following rows extends it.
   */
  public RowCount count(ByteString from, ByteString to) {
    byte[] end = to.toByteArray();
    RowCount earlier =
        counts().stream()
            .filter(it -> it.from().equals(from) && compareUnsigned(border(it.to()), end) <= 0)
            .findAny()
            .orElse(new RowCount(from, from, 0));
    byte[] key = earlier.to().toByteArray();
    long rows = earlier.rows();
    while (compareUnsigned(key, end) < 0) {
      CachedRange stretch = stretchAt(key);
      if (stretch == null) {
        var partial = new RowCount(from, ByteString.copyFrom(key), rows);
        Stream<RowCount> others = counts().stream().filter(it -> !it.from().equals(from));
        counts = Stream.concat(others, Stream.of(partial)).toList();
        return partial;
      }
      rows += stretch.countBelow(end) - stretch.countBelow(key);
      key = stretch.to;
    }
    return new RowCount(from, to, rows);
  }

  /** How far storage has all writes from this unknown key on: up to {@code limit}, or less. */
  public ByteString endOfSaved(ByteString start, ByteString limit, long lastAppliedBatch) {
    return overlapping(border(start), border(limit)).stream()
        .filter(it -> it.lastBatch > lastAppliedBatch)
        .findFirst()
        .map(it -> ByteString.copyFrom(it.from))
        .orElse(limit);
  }

  private void forgetCounts(ByteString lowest, ByteString highest) {
    List<RowCount> kept = counts().stream().filter(it -> !it.overlaps(lowest, highest)).toList();
    counts = kept.isEmpty() ? null : kept;
  }

  private List<RowCount> counts() {
    return counts == null ? List.of() : counts;
  }

  private void extendCounts(Page page) {
    counts =
        counts().stream()
            .map(
                it ->
                    it.to().equals(page.getFrom())
                        ? new RowCount(it.from(), page.getTo(), it.rows() + page.getCount())
                        : it)
            .toList();
  }

  public void write(Entry write, long batch) {
    write(write.getKey().toByteArray(), write.hasValue() ? write.getValue() : null, batch);
  }

  /** It keeps nothing of the commit's array. */
  public void write(Commit.Parts write, long batch) {
    int length = write.valueEnd() - write.keyEnd();
    ByteString value =
        length > CachedRange.MOST_COPIED_BYTES
            ? write.copyOfValue()
            : UnsafeByteOperations.unsafeWrap(write.bytes(), write.keyEnd(), length);
    write(write.copyOfKey(), write.hasValue() ? value : null, batch);
  }

  /** A null value deletes the key. Nobody may change the key afterwards. */
  public void write(byte[] key, ByteString value, long batch) {
    if (counts != null) {
      ByteString counted = ByteString.copyFrom(key);
      forgetCounts(counted, counted);
    }
    CachedRange stretch = stretchAt(key);
    if (stretch == null) {
      stretch = add(used(new CachedRange(key, Arrays.copyOf(key, key.length + 1))));
    }
    stretch.lastBatch = batch;
    store(stretch, key, value);
    if (value == null) {
      joinIfEmpty(stretch);
    }
  }

  /** The changes that had no batch yet have been committed in this one. */
  public void assignBatch(long batch) {
    Stream.concat(
            Stream.ofNullable(first), later == null ? Stream.empty() : later.values().stream())
        .filter(stretch -> stretch.lastBatch == NO_BATCH_YET)
        .forEach(stretch -> stretch.lastBatch = batch);
  }

  /** Takes from storage whatever is not known better here. */
  public void fill(Page page) {
    if (page.hasCount()) {
      extendCounts(page);
      return;
    }
    page.getFurtherList().forEach(this::fill);
    List<Entry> news =
        page.getEntriesList().stream()
            .filter(entry -> stretchAt(entry.getKey().toByteArray()) == null)
            .toList();
    byte[] end = border(page.getTo());
    List<CachedRange> gaps = new ArrayList<>();
    for (byte[] start = border(page.getFrom()); compareUnsigned(start, end) < 0; ) {
      CachedRange stretch = stretchAt(start);
      if (stretch == null) {
        stretch = add(used(gapFrom(start, end)));
        gaps.add(stretch);
      }
      start = stretch.to;
    }
    for (Entry entry : news) {
      byte[] key = entry.getKey().toByteArray();
      store(stretchAt(key), key, entry.getValue());
    }
    gaps.forEach(this::joinIfEmpty);
  }

  /** A new cache with the writes that storage may lack, and with what recent turns have used. */
  public StateCache trimmed(long lastAppliedBatch) {
    return copy(
        each -> each.lastBatch > lastAppliedBatch || turn - each.lastUsedTurn < RECENT_TURNS);
  }

  /** A new cache with those writes, and no more than lies right beside them. */
  public StateCache emptied(long lastAppliedBatch) {
    return copy(each -> each.lastBatch > lastAppliedBatch);
  }

  /**
   * Forgets the entries that storage can give back. The host's own rows stay, since it reads them
   * at the end of a turn, when it can no longer load any.
   */
  public void dropEntries(long lastAppliedBatch) {
    if (later != null) {
      List.copyOf(later.subMap(ENTRIES_START, ENTRIES_END).values()).stream()
          .filter(
              it -> it.lastBatch <= lastAppliedBatch && compareUnsigned(it.to, ENTRIES_END) <= 0)
          .forEach(this::remove);
    }
  }

  public StateCache copy() {
    return copy(_ -> true);
  }

  /** Notes these keys as absent, as of the commit in this batch. It visits no other stretches. */
  public void clear(KeyRange keys, long batch) {
    forgetCounts(keys.getFrom(), keys.getTo());
    byte[] from = border(keys.getFrom());
    byte[] to = border(keys.getTo());
    List<CachedRange> added = new ArrayList<>();
    for (CachedRange stretch : overlapping(from, to)) {
      remove(stretch);
      Stream.of(stretch.copyWithin(LOWEST_KEY, from), stretch.copyWithin(to, END_OF_KEYS))
          .filter(Objects::nonNull)
          .forEach(added::add);
    }
    CachedRange cleared = used(new CachedRange(from, to));
    cleared.lastBatch = batch;
    added.add(cleared);
    added.forEach(this::add);
    added.forEach(this::joinIfEmpty);
  }

  /** It may be one that a neighbour has taken over already. */
  private void joinIfEmpty(CachedRange stretch) {
    if (stretch.isEmpty() && later != null) {
      joinEmptyOnesAt(stretch.to);
      joinEmptyOnesAt(stretch.from);
    }
  }

  private void joinEmptyOnesAt(byte[] border) {
    CachedRange upper = later.get(border);
    if (upper == null || !upper.isEmpty()) {
      return;
    }
    CachedRange lower = orFirst(later.lowerEntry(border));
    if (lower != null && lower.isEmpty() && Arrays.equals(lower.to, border)) {
      remove(upper);
      lower.extendOver(upper);
    }
  }

  private List<CachedRange> overlapping(byte[] from, byte[] to) {
    List<CachedRange> found =
        new ArrayList<>(later == null ? List.of() : later.subMap(from, false, to, false).values());
    CachedRange atStart = stretchAt(from);
    if (atStart != null) {
      found.add(atStart);
    }
    return found;
  }

  private StateCache copy(Predicate<CachedRange> keep) {
    var copy = new StateCache();
    copy.turn = turn;
    copy.counts = counts;
    if (first != null && keep.test(first)) {
      copy.add(first.copy());
    }
    if (later != null) {
      for (CachedRange stretch : later.values()) {
        if (keep.test(stretch)) {
          copy.add(stretch.copy());
        }
      }
    }
    return copy;
  }

  private CachedRange gapFrom(byte[] start, byte[] end) {
    byte[] nextKnown = later == null ? null : later.higherKey(start);
    return new CachedRange(
        start, nextKnown != null && compareUnsigned(nextKnown, end) < 0 ? nextKnown : end);
  }

  /** A null value deletes the key. */
  private void store(CachedRange around, byte[] key, ByteString value) {
    CachedRange stretch = around;
    bytes -= stretch.bytes();
    if (value == null) {
      stretch.remove(key);
    }
    while (value != null && !stretch.tryToPut(key, value)) {
      CachedRange upper = add(stretch.splitFor(key));
      if (compareUnsigned(key, upper.from) >= 0) {
        bytes += stretch.bytes() - upper.bytes();
        stretch = upper;
      }
    }
    bytes += stretch.bytes();
  }

  private CachedRange add(CachedRange stretch) {
    bytes += stretch.bytes();
    if (stretch.from.length == 0) {
      first = stretch;
    } else {
      later = later != null ? later : new TreeMap<>(Arrays::compareUnsigned);
      later.put(stretch.from, stretch);
      bytes += LATER_STRETCH_BYTES;
    }
    return stretch;
  }

  private void remove(CachedRange stretch) {
    bytes -= stretch.bytes();
    if (stretch.from.length == 0) {
      first = null;
    } else {
      later.remove(stretch.from);
      latest = null;
      bytes -= LATER_STRETCH_BYTES;
    }
  }

  /** Most objects are known from end to end, and can share those two keys. */
  private static byte[] border(ByteString key) {
    if (key.isEmpty()) {
      return LOWEST_KEY;
    }
    return key.equals(StateKeys.END) ? END_OF_KEYS : key.toByteArray();
  }
}
