package io.tenure.edge.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.payload.BytesJson;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The end of a frame, from its value on, as one {@link Packing} has it.
 *
 * <p>A room hands the very same {@code ByteString} to each of its members. So a loop remembers what
 * it has lately made of each, and compresses it once however large the room is. It holds them
 * weakly, so they take no memory that anything else needs.
 */
final class PackedValue {
  /** As many events as a member can be behind. */
  private static final int REMEMBERED = 4_096;

  private static final ByteString END = ByteString.copyFromUtf8("}");

  private record Key(int identityHash, Packing packing) {}

  private static final ThreadLocal<SequencedMap<Key, WeakReference<PackedValue>>> RECENT =
      ThreadLocal.withInitial(LinkedHashMap::new);

  final boolean isBinary;
  final boolean isCompressed;

  /** These are two views of the same bytes, and neither may be changed. */
  final ByteString bytes;

  final ByteBuffer buffer;

  private final ByteString json;

  private PackedValue(ByteString json, Packing packing) {
    ByteString raw = packing.takesBinary() ? BytesJson.bytesIn(json) : null;
    byte[] plain = (raw != null ? raw : BytesJson.unmarked(json).concat(END)).toByteArray();
    byte[] compressed =
        packing.compresses(plain.length) ? Deflate.ofThisThread().compress(plain) : plain;
    this.json = json;
    this.isBinary = raw != null;
    this.isCompressed = compressed.length < plain.length;
    this.buffer = ByteBuffer.wrap(isCompressed ? compressed : plain);
    this.bytes = UnsafeByteOperations.unsafeWrap(buffer.array());
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the bytes would cost each member their length.
  static PackedValue of(ByteString json, Packing packing) {
    var recent = RECENT.get();
    var key = new Key(System.identityHashCode(json), packing);
    WeakReference<PackedValue> known = recent.get(key);
    PackedValue value = known == null ? null : known.get();
    if (value == null || value.json != json) {
      value = new PackedValue(json, packing);
      recent.putLast(key, new WeakReference<>(value));
      if (recent.size() > REMEMBERED) {
        recent.pollFirstEntry();
      }
    }
    return value;
  }
}
