package io.tenure.store.export;

import com.google.protobuf.ByteString;
import io.tenure.kv.Snapshot;
import io.tenure.wire.ExportPage;
import io.tenure.wire.ReadSnapshot;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Turns the rows of one kind of group into pages. It is called on the table's reader threads. */
@FunctionalInterface
public interface Exporter {
  /** A page ends after so many bytes of rows, so that it does not hold up a link for long. */
  int PAGE_BYTES = 512 << 10;

  /** Bounds the work of one {@link #findStarts}. */
  int MOST_STARTS = 64;

  /** A row that this build cannot export. Leaving it out would lose data silently. */
  final class UnknownRowException extends RuntimeException {
    public UnknownRowException(byte[] key) {
      super("it has a row of a kind that this build cannot export (%d)".formatted(key[0]));
    }
  }

  /** Empty if the snapshot has been closed. */
  Optional<ExportPage> read(Snapshot snapshot, ReadSnapshot wanted);

  /**
   * Visits a page's worth of rows, and notes where the next page begins. Among many deleted rows
   * the page may be empty.
   */
  static Optional<ExportPage> fill(
      ExportPage.Builder page,
      Snapshot snapshot,
      ReadSnapshot wanted,
      BiConsumer<byte[], byte[]> visitor) {
    long[] bytes = {0};
    boolean wasOpen =
        snapshot.scanSlice(
            wanted.getFrom().toByteArray(),
            wanted.getTo().isEmpty() ? Snapshot.end() : wanted.getTo().toByteArray(),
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

  /** Finds where the next pages begin, so that they can be asked for together. */
  static Optional<ExportPage> findStarts(Snapshot snapshot, ReadSnapshot wanted) {
    ExportPage.Builder plan = ExportPage.newBuilder();
    Consumer<byte[]> endAt = key -> plan.setNext(ByteString.copyFrom(key));
    int pages = Math.clamp(wanted.getStartsWanted(), 1, MOST_STARTS);
    long[] bytes = {0};
    boolean wasOpen =
        snapshot.scanSlice(
            wanted.getFrom().toByteArray(),
            Snapshot.end(),
            (key, value) -> {
              if (bytes[0] >= PAGE_BYTES && plan.getStartsCount() == pages - 1) {
                endAt.accept(key);
                return false;
              } else if (bytes[0] >= PAGE_BYTES) {
                plan.addStarts(ByteString.copyFrom(key)).addPageBytes(Math.toIntExact(bytes[0]));
                bytes[0] = 0;
              }
              bytes[0] += key.length + value.length;
              return true;
            },
            endAt);
    if (!plan.getNext().isEmpty()) {
      plan.addStarts(plan.getNext());
    }
    plan.addPageBytes(Math.toIntExact(bytes[0]));
    if (!wanted.getWantsPageBytes()) {
      plan.clearPageBytes();
    }
    return wasOpen ? Optional.of(plan.build()) : Optional.empty();
  }
}
