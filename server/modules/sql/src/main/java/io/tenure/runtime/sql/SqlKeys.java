package io.tenure.runtime.sql;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.runtime.Rows;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Where a database lies among its object's keys. This is a stored format.
 *
 * <pre>
 * 05                  the stamp (8 bytes), the number of pages (4), the {@link Erasure} (1),
 *                     and any {@link DeletedWords} (9)
 * 06                  the {@link Schema}
 * c0 0000 0000 first stamp      a set of {@link PagesToSweep}, counted from the first
 * c0 page 00          a page's base: its {@link PageDiff} from a page of zeros
 * c0 page 01 to 7f    its later changes, in order
 * c0 page 80 version  a page that a large migration has staged: the attempt (8), and a base
 * c0 page 80 version 01 to 7f   its later changes
 * </pre>
 *
 * <p>A page's number and a migration's version take four bytes each. The stamp is a random number
 * that every change replaces, so equal stamps mean equal contents.
 */
public final class SqlKeys {
  static final ByteString HEAD = ByteString.copyFrom(new byte[] {0x05});
  static final ByteString SCHEMA = ByteString.copyFrom(new byte[] {0x06});

  private static final byte PAGE = (byte) 0xc0;
  private static final int STAGED = 0x80;
  private static final int ROW_KEY_BYTES = 2 + Integer.BYTES;
  private static final int STAGED_KEY_BYTES = ROW_KEY_BYTES + Integer.BYTES;

  /** The lowest key above those of all pages. */
  public static final ByteString PAGES_END = ByteString.copyFrom(new byte[] {PAGE + 1});

  private SqlKeys() {}

  public static boolean isOfPage(ByteString key) {
    return !key.isEmpty() && key.byteAt(0) == PAGE;
  }

  /** The row in words for an operator, or null unless it is the head or the schema. */
  public static String describe(ByteString key, ByteString value) {
    if (key.equals(HEAD)) {
      return value.asReadOnlyByteBuffer().slice().getInt(Long.BYTES) + " pages of 4 KiB";
    }
    return key.equals(SCHEMA) ? "at migration " + Schema.decode(value).version() : null;
  }

  static ByteString row(int page, int index) {
    byte[] key =
        ByteBuffer.allocate(ROW_KEY_BYTES).put(PAGE).putInt(page).put((byte) index).array();
    return UnsafeByteOperations.unsafeWrap(key);
  }

  /** These rows lie in the place of page 0, which no database has. */
  static ByteString sweepRow(int firstPage, long stamp) {
    ByteBuffer key = ByteBuffer.allocate(1 + 2 * Integer.BYTES + Long.BYTES);
    return ByteString.copyFrom(key.put(PAGE).putInt(0).putInt(firstPage).putLong(stamp).flip());
  }

  static int firstPageOf(ByteString sweepRow) {
    return sweepRow.asReadOnlyByteBuffer().slice().getInt(1 + Integer.BYTES);
  }

  static ByteString stagedRow(int page, int version) {
    return row(page, STAGED)
        .concat(ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(version).flip()));
  }

  static boolean isStaged(ByteString row) {
    return row.size() == STAGED_KEY_BYTES;
  }

  static boolean isStaged(Rows rows, int row) {
    return rows.keyEnd(row) - rows.keyStart(row) == STAGED_KEY_BYTES;
  }

  /** The key of the change that follows this row, or null if its chain has no room for one. */
  static ByteString rowAfter(ByteString row) {
    byte[] key = Arrays.copyOf(row.toByteArray(), row.size() + (isStaged(row) ? 1 : 0));
    return ++key[key.length - 1] == (byte) STAGED ? null : UnsafeByteOperations.unsafeWrap(key);
  }

  static ByteString bytesOf(long number) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(number).flip());
  }
}
