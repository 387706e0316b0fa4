package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableLog;
import io.tenure.runtime.Rows;
import io.tenure.runtime.UserObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A log is a key for each entry and one for its extent, which is all that an append reads. */
final class StoredLog<E> extends StoredField<E, DurableLog<E>> implements DurableLog<E> {
  /** A new version of the class may keep far fewer entries; their removal is spread out. */
  private static final int MAX_DROPS_PER_APPEND = 16;

  /** The entries [start, end) are stored. */
  private record Extent(long start, long end) {
    static Extent decode(ByteString stored) {
      if (stored == null) {
        return new Extent(0, 0);
      }
      return new Extent(Longs.at(stored, 0), Longs.at(stored, 1));
    }

    ByteString encode() {
      return Longs.encode(start, end);
    }
  }

  private final ByteString prefix;
  private final long keep;

  StoredLog(UserObject object, ByteString headKey, FieldCodec codec, ByteString prefix, long keep) {
    super(object, headKey, codec);
    this.prefix = prefix;
    this.keep = keep;
  }

  @Override
  public long append(E entry) {
    ByteString stored = encode(Objects.requireNonNull(entry, "a log's entries may not be null"));
    GuardedState state = state();
    Extent extent = extent();
    long end = extent.end() + 1;
    long start = Math.clamp(end - keep, extent.start(), extent.start() + MAX_DROPS_PER_APPEND);
    for (long index = extent.start(); index < start; index++) {
      state.delete(key(index));
    }
    state.put(key(extent.end()), stored);
    state.put(headKey, new Extent(start, end).encode());
    return extent.end();
  }

  @Override
  public long size() {
    return extent().end();
  }

  @Override
  public E get(long index) {
    Extent extent = extent();
    return index < firstKept(extent) || index >= extent.end()
        ? null
        : decode(state().get(key(index)));
  }

  @Override
  public List<E> range(long from, long to) {
    Extent extent = extent();
    long start = Math.max(from, firstKept(extent));
    long end = Math.min(to, extent.end());
    if (start >= end) {
      return new ArrayList<>();
    }
    int count = Math.toIntExact(end - start);
    Rows rows = Rows.of(state().range(key(start), key(end), count, /* downwards= */ false));
    UnreadRows<E> unread = unread(rows);
    if (unread != null) {
      return new UnreadList<>(unread);
    }
    List<E> entries = new ArrayList<>(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      entries.add(decode(rows.value(row)));
    }
    return entries;
  }

  static String describeHead(ByteString head) {
    Extent extent = Extent.decode(head);
    return "%d appended, %d kept".formatted(extent.end(), extent.end() - extent.start());
  }

  private long firstKept(Extent extent) {
    return Math.max(extent.start(), extent.end() - keep);
  }

  private Extent extent() {
    return Extent.decode(state().get(headKey));
  }

  private ByteString key(long index) {
    return FieldKeys.logEntry(prefix, index);
  }
}
