package io.tenure.runtime.sql;

import static io.tenure.runtime.sql.PageDiff.PAGE_BYTES;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Rows;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.sql.UnusedBytes.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Reads and writes a database's pages as rows.
 *
 * <p>A page is a base and a chain of changes, in adjacent rows. A write adds one small row, so the
 * log carries what has changed, and a store needs no way to patch a value. A chain that has grown
 * long is folded into a new base. A turn does that only with the room that its own writes leave,
 * since a turn that failed for its folds would leave them to fail the next one too.
 *
 * <p>Deleted data must not stay in these rows. So a page's {@link UnusedBytes} are stored as zeros,
 * and a change that removes data folds the chain, however short that is. What a turn has no room or
 * no time for is left to the {@link Sweep}.
 *
 * <p>A migration that is too large for one commit <em>stages</em> its pages in earlier ones, each
 * marked with a random number for the attempt. Such a row counts only once the {@link Schema} lists
 * its attempt, and then takes the place of the page's rows before it. So the migration takes effect
 * at once, with its last commit. The page's next fold removes its staged rows.
 */
final class PageRows {
  /** A longer chain saves bytes in the log, but makes each read of the page slower. */
  private static final int MOST_ROWS = 24;

  static final int MOST_ROW_BYTES = PAGE_BYTES * 3 / 2;

  /** A change that overwrites fewer bytes, as that of a counter does, is not worth a fold. */
  private static final int LEAST_REMOVED_BYTES = 4;

  /** Each takes a read and a deletion, which must not make a turn outlast its time. */
  private static final int MOST_ERASED_PAGES = 8192;

  /** Nor must the reads, if each is a round trip to a distant store. */
  private static final long MOST_ERASING_NANOS = Duration.ofSeconds(1).toNanos();

  /** A transaction holds this beyond its limits for each of its steps, so it is little. */
  private static final int MOST_BYTES_TO_ERASE_IN_STEP = 64 << 10;

  private static final int KEPT_READS = 8;

  /** Large enough that a turn should not make its own. */
  private static final class Buffers {
    final byte[] page = new byte[PAGE_BYTES];
    final PageDiff diff = new PageDiff();
  }

  private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

  /** A change to a page whose chain should be folded. {@code nextKey} is null if it must be. */
  private record DueFold(
      int page,
      ByteString base,
      Rows rows,
      ByteString nextKey,
      ByteString change,
      boolean onlyErases,
      boolean leavesData) {
    long bytesToFold() {
      return bytesToDelete(rows) + bytesToWrite(SqlKeys.row(page, 0), base);
    }

    long leastBytes() {
      return nextKey == null
          ? bytesToFold()
          : Math.min(bytesToFold(), bytesToWrite(nextKey, change));
    }
  }

  private final TurnState state;
  private final List<DueFold> dueFolds = new ArrayList<>();
  private final RecentPages recent = new RecentPages();
  private final Buffers buffers = BUFFERS.get();

  /** The rows of the last pages that were read, since SQLite reads a page before it changes it. */
  private final Rows[] readRows = new Rows[KEPT_READS];

  private final int[] readPages = new int[KEPT_READS];
  private int nextRead;

  PageRows(TurnState state) {
    this.state = state;
  }

  /** The result is valid until this thread next reads or writes a page. */
  byte[] read(int page, Schema schema) {
    Rows rows = rowsOf(page);
    readRows[nextRead] = rows;
    readPages[nextRead] = page;
    nextRead = (nextRead + 1) % KEPT_READS;
    return assemble(rows, schema);
  }

  /** A run changes a page once, and writes none of its rows before that. */
  private Rows rowsToChange(int page) {
    for (int i = 0; i < KEPT_READS; i++) {
      if (readPages[i] == page) {
        return readRows[i];
      }
    }
    return rowsOf(page);
  }

  /** Returns whether the page has changed. {@link #finishChanges} must follow. */
  boolean change(int page, byte[] content, List<Span> unused, Schema schema) {
    Rows rows = rowsToChange(page);
    fillWithZeros(content, unused);
    byte[] old = assemble(rows, schema);
    boolean removesData = removesData(page, old, content);
    ByteString change = buffers.diff.between(old, content);
    if (change.isEmpty()) {
      return false;
    }
    if (!removesData && staysShort(rows, change)) {
      state.put(SqlKeys.row(page, rows.size()), change);
    } else {
      ByteString base = baseOf(content);
      ByteString least = changeThatSpares(unused, assemble(rows, schema), content);
      ByteString nextKey = nextKeyOf(page, rows, schema);
      dueFolds.add(
          new DueFold(page, base, rows, nextKey, least, staysShort(rows, least), removesData));
    }
    return true;
  }

  private static boolean staysShort(Rows rows, ByteString change) {
    int bytes = change.size();
    boolean hasStaged = false;
    for (int row = 0; row < rows.size(); row++) {
      bytes += rows.valueEnd(row) - rows.valueStart(row);
      hasStaged |= SqlKeys.isStaged(rows, row);
    }
    return rows.size() < MOST_ROWS
        && bytes <= MOST_ROW_BYTES
        && change.size() < PAGE_BYTES / 2
        && !hasStaged;
  }

  private static void fillWithZeros(byte[] content, List<Span> spans) {
    spans.forEach(span -> Arrays.fill(content, span.from(), span.to(), (byte) 0));
  }

  private static boolean removesData(int page, byte[] old, byte[] content) {
    int removed = 0;
    for (int at = UnusedBytes.dataOffset(page, old); at < PAGE_BYTES; ) {
      int equal = Arrays.mismatch(old, at, PAGE_BYTES, content, at, PAGE_BYTES);
      if (equal < 0) {
        return false;
      }
      for (at += equal; at < PAGE_BYTES && old[at] != content[at]; at++) {
        if (old[at] != 0 && ++removed == LEAST_REMOVED_BYTES) {
          return true;
        }
      }
    }
    return false;
  }

  /** For a turn that has no room to erase the unused bytes. The sweep does that. */
  private ByteString changeThatSpares(List<Span> unused, byte[] old, byte[] content) {
    byte[] page = content.clone();
    unused.forEach(it -> System.arraycopy(old, it.from(), page, it.from(), it.to() - it.from()));
    return buffers.diff.between(old, page);
  }

  /** Where a further change would go, or null if the chain can take none. */
  private ByteString nextKeyOf(int page, Rows rows, Schema schema) {
    for (var row : rows.reversed()) {
      if (!SqlKeys.isStaged(row.getKey())) {
        return SqlKeys.rowAfter(row.getKey());
      } else if (schema.hasAttempt(row.getValue().substring(0, Long.BYTES))) {
        return SqlKeys.rowAfter(row.getKey());
      }
    }
    return SqlKeys.row(page, 0);
  }

  /**
   * Folds as many chains as the turn has room for, the longest first, and extends the others. Then
   * it erases pages that the turn has freed. Only the pages to sweep may be written after this.
   *
   * @param keptBytes of the turn's room, for those
   * @return the pages that still hold deleted data
   */
  BitSet finishChanges(BitSet freed, long keptBytes) {
    var unerased = (BitSet) freed.clone();
    if (dueFolds.isEmpty() && freed.isEmpty()) {
      return unerased;
    }
    long mostErasingBytes = state.isStep() ? MOST_BYTES_TO_ERASE_IN_STEP : Long.MAX_VALUE;
    long erasingBytes = 0;
    dueFolds.sort(Comparator.comparingInt(due -> -due.rows().size()));
    long spareBytes =
        Math.max(
            0,
            state.roomToWrite()
                - keptBytes
                - dueFolds.stream().mapToLong(DueFold::leastBytes).sum());
    for (DueFold due : dueFolds) {
      long furtherBytes = due.bytesToFold() - due.leastBytes();
      if (furtherBytes <= spareBytes
          && (!due.onlyErases() || erasingBytes + furtherBytes <= mostErasingBytes)) {
        erasingBytes += due.onlyErases() ? furtherBytes : 0;
        spareBytes -= furtherBytes;
        due.rows().forEach(row -> state.delete(row.getKey()));
        state.put(SqlKeys.row(due.page(), 0), due.base());
      } else {
        state.put(due.nextKey(), due.change());
        unerased.set(due.page(), due.leavesData());
      }
    }
    dueFolds.clear();
    state.noteErasing(erasingBytes);
    erase(
        freed,
        Math.min(mostErasingBytes - erasingBytes, state.roomToWrite() - keptBytes),
        unerased);
    return unerased;
  }

  private void erase(BitSet pages, long mostBytes, BitSet unerased) {
    long startNanos = System.nanoTime();
    long bytes = 0;
    for (int page : pages.stream().limit(MOST_ERASED_PAGES).toArray()) {
      Rows rows = rowsOf(page);
      bytes += bytesToDelete(rows);
      if (bytes > mostBytes || System.nanoTime() - startNanos > MOST_ERASING_NANOS) {
        return;
      }
      rows.forEach(row -> state.delete(row.getKey()));
      state.noteErasing(bytesToDelete(rows));
      unerased.clear(page);
    }
  }

  void delete(int page) {
    rowsOf(page).forEach(row -> state.delete(row.getKey()));
  }

  /** Stores the page afresh if its rows hold any data that it does not use. */
  void sweep(int page, List<Span> unused, Schema schema) {
    Rows rows = rowsOf(page);
    byte[] content = assemble(rows, schema).clone();
    fillWithZeros(content, unused);
    boolean holdsData = rows.stream().anyMatch(row -> SqlKeys.isStaged(row.getKey()));
    for (int end = rows.size(); end > 0 && !holdsData; end--) {
      holdsData = removesData(page, assemble(rows, end, schema), content);
    }
    if (holdsData) {
      delete(page);
      state.put(SqlKeys.row(page, 0), baseOf(content));
    }
  }

  private static long bytesToDelete(Rows rows) {
    long bytes = 0;
    for (int row = 0; row < rows.size(); row++) {
      bytes += rows.keyEnd(row) - rows.keyStart(row) + Limits.WRITE_OVERHEAD_BYTES;
    }
    return bytes;
  }

  private static long bytesToWrite(ByteString key, ByteString value) {
    return (long) key.size() + value.size() + Limits.WRITE_OVERHEAD_BYTES;
  }

  /** For a page beyond the stored end, which has no rows that count. */
  void add(int page, byte[] content, List<Span> unused) {
    fillWithZeros(content, unused);
    state.put(SqlKeys.row(page, 0), baseOf(content));
  }

  ByteString baseOf(byte[] content) {
    return buffers.diff.between(zeros(), content);
  }

  private Rows rowsOf(int page) {
    recent.add(page);
    return Rows.of(
        state.group(SqlKeys.row(page, 0), SqlKeys.row(page + 1, 0), () -> recent.vicinityOf(page)));
  }

  private byte[] assemble(Rows rows, Schema schema) {
    return assemble(rows, rows.size(), schema);
  }

  /** The page as the first so many of its rows leave it. */
  private byte[] assemble(Rows rows, int count, Schema schema) {
    byte[] page = zeros();
    for (int row = 0; row < count; row++) {
      apply(
          rows.valueArray(row),
          rows.valueStart(row),
          rows.valueEnd(row),
          SqlKeys.isStaged(rows, row),
          schema,
          page);
    }
    return page;
  }

  /** Applies a page's next row, which is the bytes [start, end). */
  static void apply(byte[] row, int start, int end, boolean isStaged, Schema schema, byte[] page) {
    if (!isStaged) {
      PageDiff.apply(row, start, end, page);
    } else if (schema.hasAttempt(ByteString.copyFrom(row, start, Long.BYTES))) {
      Arrays.fill(page, (byte) 0);
      PageDiff.apply(row, start + Long.BYTES, end, page);
    }
  }

  private byte[] zeros() {
    Arrays.fill(buffers.page, (byte) 0);
    return buffers.page;
  }
}
