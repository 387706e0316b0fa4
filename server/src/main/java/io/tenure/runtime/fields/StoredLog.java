package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableLog;
import io.tenure.runtime.UserObject;
import io.tenure.runtime.binding.Codec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/** A log is a key for each entry and one for its extent, which is all that an append reads. */
public record StoredLog<E>(
    UserObject object, ByteString extentKey, ByteString prefix, Codec codec, long keep)
    implements DurableLog<E> {

  /** A new version of the class may keep far fewer entries; their removal is spread out. */
  private static final int MAX_DROPS_PER_APPEND = 16;

  /** The entries [start, end) are stored. */
  private record Extent(long start, long end) {
    static Extent decode(ByteString stored) {
      if (stored == null) {
        return new Extent(0, 0);
      }
      ByteBuffer bytes = stored.asReadOnlyByteBuffer();
      return new Extent(bytes.getLong(), bytes.getLong());
    }

    ByteString encode() {
      return ByteString.copyFrom(
          ByteBuffer.allocate(2 * Long.BYTES).putLong(start).putLong(end).flip());
    }
  }

  @Override
  public long append(E entry) {
    ByteString json =
        codec.encode(Objects.requireNonNull(entry, "a log's entries may not be null"));
    GuardedState state = object.state();
    Extent extent = extent();
    long end = extent.end() + 1;
    long start = Math.clamp(end - keep, extent.start(), extent.start() + MAX_DROPS_PER_APPEND);
    for (long index = extent.start(); index < start; index++) {
      state.delete(key(index));
    }
    state.put(key(extent.end()), json);
    state.put(extentKey, new Extent(start, end).encode());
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
        : codec.decode(object.state().get(key(index)));
  }

  @Override
  public List<E> range(long from, long to) {
    Extent extent = extent();
    long start = Math.max(from, firstKept(extent));
    long end = Math.min(to, extent.end());
    int count = start < end ? Math.toIntExact(end - start) : 0;
    return codec.decodeValues(
        count == 0
            ? List.of()
            : object.state().range(key(start), key(end), count, /* downwards= */ false));
  }

  private long firstKept(Extent extent) {
    return Math.max(extent.start(), extent.end() - keep);
  }

  private Extent extent() {
    return Extent.decode(object.state().get(extentKey));
  }

  private ByteString key(long index) {
    return FieldKeys.logEntry(prefix, index);
  }
}
