package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.runtime.TurnState;
import io.tenure.wire.StateKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The ids of the clients that wrote to the documents which a room held before it was deleted.
 *
 * <p>Every editor has a copy of its room, and uploads whatever the room lacks when it connects.
 * That would undo a deletion. But each piece of a Yjs document bears the random id of the {@code
 * Y.Doc} that made it. So a room recognises a copy of a deleted document by these ids, however late
 * it comes, and keeps none of the content.
 *
 * <p>They are in rows that outlive a deletion. This is a stored format:
 *
 * <pre>
 * fb number  ids, of 8 bytes each. The number has 4 bytes, and counts from 0
 * </pre>
 */
final class DeletedAuthors {
  private static final ByteString FROM =
      ByteString.copyFrom(new byte[] {StateKeys.LEFT_BY_DELETION});
  private static final ByteString TO = keyOf(Integer.MAX_VALUE);

  /** A deletion adds to the last row until that is so large. */
  private static final int ROW_BYTES = 64 << 10;

  private final long[] sortedIds;

  /** May throw {@link TurnState.NotLoaded}. */
  DeletedAuthors(TurnState state) {
    sortedIds =
        state.range(FROM, TO, Integer.MAX_VALUE, /* downwards= */ false).stream()
            .map(row -> row.getValue().asReadOnlyByteBuffer().asLongBuffer())
            .flatMapToLong(ids -> LongStream.range(0, ids.limit()).map(i -> ids.get((int) i)))
            .sorted()
            .toArray();
  }

  boolean contains(long client) {
    return Arrays.binarySearch(sortedIds, client) >= 0;
  }

  /** The row that adds these ids, if there are any. May throw {@link TurnState.NotLoaded}. */
  static Map<ByteString, ByteString> rowAdding(Collection<Long> clients, TurnState state) {
    if (clients.isEmpty()) {
      return Map.of();
    }
    ByteBuffer buffer = ByteBuffer.allocate(clients.size() * Long.BYTES);
    clients.forEach(buffer::putLong);
    ByteString ids = ByteString.copyFrom(buffer.flip());
    List<Map.Entry<ByteString, ByteString>> found = state.range(FROM, TO, 1, /* downwards= */ true);
    if (found.isEmpty()) {
      return Map.of(keyOf(0), ids);
    }
    Map.Entry<ByteString, ByteString> last = found.getFirst();
    return last.getValue().size() < ROW_BYTES
        ? Map.of(last.getKey(), last.getValue().concat(ids))
        : Map.of(keyOf(last.getKey().substring(1).asReadOnlyByteBuffer().getInt() + 1), ids);
  }

  private static ByteString keyOf(int number) {
    return FROM.concat(
        ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(number).flip()));
  }
}
