package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableMap;
import io.tenure.yjs.UpdateReader.Deletion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The deleted ranges of an old document, in small blocks, so that a turn reads only those near the
 * clocks that it deals with. Yjs never forgets a deletion, and so their number only grows.
 *
 * <p>The blocks divide all ids, ordered by client and then by clock, into consecutive stretches.
 * Each is an update with the deletions of its stretch. A block is stored under a number from the
 * same series as the document's chunks, and gets a new one whenever it changes. So whoever reads
 * the document in the order of those numbers misses nothing that is filed meanwhile.
 */
final class FiledDeletions {
  private static final int RANGES_PER_BLOCK = 512;
  private static final Struct.Id FIRST_ID = new Struct.Id(0, 0);
  private static final Comparator<Struct.Id> ORDER =
      Comparator.comparingLong(Struct.Id::client).thenComparingLong(Struct.Id::clock);

  private final DurableMap<byte[]> blocks;

  /** The key of each block, by the first id of its stretch. */
  private final DurableMap<String> index;

  FiledDeletions(DurableMap<byte[]> blocks, DurableMap<String> index) {
    this.blocks = blocks;
    this.index = index;
  }

  SequencedMap<String, byte[]> from(long number, int count) {
    return blocks.from(Yjs.keyOf(number)).first(count);
  }

  /** The blocks whose stretches overlap these ranges of ids. */
  Collection<byte[]> near(List<Deletion> ranges) {
    NavigableMap<Struct.Id, String> keys = readIndex();
    return read(byBlock(ranges, keys).keySet(), keys).values();
  }

  /** There may be thousands, which after a failover must not take a round trip each. */
  private Map<String, byte[]> read(Set<Struct.Id> stretches, Map<Struct.Id, String> keys) {
    return blocks.getAll(stretches.stream().map(keys::get).filter(Objects::nonNull).toList());
  }

  /** Numbers the blocks that it writes from {@code firstNumber}, and returns the next number. */
  long add(List<Deletion> ranges, long firstNumber) {
    NavigableMap<Struct.Id, String> keys = readIndex();
    keys.putIfAbsent(FIRST_ID, null);
    long number = firstNumber;
    Map<Struct.Id, List<Deletion>> stretches = byBlock(ranges, keys);
    Map<String, byte[]> stored = read(stretches.keySet(), keys);
    for (Map.Entry<Struct.Id, List<Deletion>> stretch : stretches.entrySet()) {
      String key = keys.get(stretch.getKey());
      var block = new MergedUpdates();
      if (key != null) {
        block.add(ByteString.copyFrom(stored.get(key)));
      }
      if (block.addAll(stretch.getValue())) {
        if (key != null) {
          blocks.remove(key);
        }
        number = write(stretch.getKey(), block.deletions(), number);
      }
    }
    return number;
  }

  /** Writes one stretch, as several blocks of equal size if it has grown too large for one. */
  private long write(Struct.Id start, List<Deletion> ranges, long firstNumber) {
    int count = Math.ceilDiv(ranges.size(), RANGES_PER_BLOCK);
    int size = Math.ceilDiv(ranges.size(), count);
    long number = firstNumber;
    for (int at = 0; at < ranges.size(); at += size) {
      List<Deletion> part = ranges.subList(at, Math.min(at + size, ranges.size()));
      Struct.Id first = at == 0 ? start : startOf(part.getFirst());
      String key = Yjs.keyOf(number++);
      blocks.put(key, UpdateWriter.of(part).toByteArray());
      index.put(Yjs.keyOf(first.client()) + Yjs.keyOf(first.clock()), key);
    }
    return number;
  }

  /** Cuts the ranges at the borders of the stretches, and groups them by stretch. */
  private static Map<Struct.Id, List<Deletion>> byBlock(
      List<Deletion> ranges, NavigableMap<Struct.Id, String> keys) {
    Map<Struct.Id, List<Deletion>> grouped = new TreeMap<>(ORDER);
    for (Deletion range : ranges) {
      for (long from = range.start(); from < range.end(); ) {
        var id = new Struct.Id(range.client(), from);
        Struct.Id border = keys.higherKey(id);
        boolean mayBeCut = border != null && border.client() == range.client();
        long to = mayBeCut ? Math.min(range.end(), border.clock()) : range.end();
        boolean isWhole = from == range.start() && to == range.end();
        grouped
            .computeIfAbsent(keys.floorKey(id), _ -> new ArrayList<>())
            .add(isWhole ? range : new Deletion(range.client(), from, to));
        from = to;
      }
    }
    return grouped;
  }

  private NavigableMap<Struct.Id, String> readIndex() {
    NavigableMap<Struct.Id, String> keys = new TreeMap<>(ORDER);
    index.all().forEach((first, key) -> keys.put(idIn(first), key));
    return keys;
  }

  private static Struct.Id idIn(String text) {
    int middle = text.length() / 2;
    return new Struct.Id(
        HexFormat.fromHexDigitsToLong(text, 0, middle),
        HexFormat.fromHexDigitsToLong(text, middle, text.length()));
  }

  private static Struct.Id startOf(Deletion range) {
    return new Struct.Id(range.client(), range.start());
  }
}
