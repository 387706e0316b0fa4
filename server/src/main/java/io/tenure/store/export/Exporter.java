package io.tenure.store.export;

import com.google.protobuf.ByteString;
import io.tenure.store.kv.Snapshot;
import io.tenure.wire.ExportPage;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Turns the rows of one kind of group into pages. It is called on the table's reader threads. */
@FunctionalInterface
public interface Exporter {
  /** A page ends after so many bytes of rows, so that it does not hold up a link for long. */
  int PAGE_BYTES = 512 << 10;

  /** A row that this build cannot export. Leaving it out would lose data silently. */
  final class UnknownRowException extends RuntimeException {
    public UnknownRowException(byte[] key) {
      super("it has a row of a kind that this build cannot export (%d)".formatted(key[0]));
    }
  }

  /** Empty if the snapshot has been closed. */
  Optional<ExportPage> read(Snapshot snapshot, ByteString from);

  /**
   * Visits a page's worth of rows, and notes where the next page begins. Among many deleted rows
   * the page may be empty.
   */
  static Optional<ExportPage> fill(
      ExportPage.Builder page,
      Snapshot snapshot,
      ByteString from,
      BiConsumer<byte[], byte[]> visitor) {
    long[] bytes = {0};
    boolean wasOpen =
        snapshot.scanSlice(
            from.toByteArray(),
            Snapshot.end(),
            (key, value) -> {
              if (bytes[0] >= PAGE_BYTES) {
                page.setNext(ByteString.copyFrom(key));
                return false;
              }
              bytes[0] += key.length + value.length;
              visitor.accept(key, value);
              return true;
            },
            cut -> page.setNext(ByteString.copyFrom(cut)));
    return wasOpen ? Optional.of(page.build()) : Optional.empty();
  }
}
