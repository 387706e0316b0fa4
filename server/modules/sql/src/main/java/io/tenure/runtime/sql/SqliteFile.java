package io.tenure.runtime.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/** Turns the rows of an object's database into an ordinary SQLite file, and back. */
public final class SqliteFile implements AutoCloseable {
  private static final byte[] MAGIC = "SQLite format 3\0".getBytes(UTF_8);

  // Places in the file's header.
  private static final int PAGE_SIZE_AT = 16;
  private static final int WRITE_VERSION_AT = 18;
  private static final int RESERVED_BYTES_AT = 20;
  private static final int COUNTER_AT = 24;
  private static final int PAGES_AT = 28;
  private static final int VACUUM_AT = 52;
  private static final int ENCODING_AT = 56;
  private static final int COUNTER_COPY_AT = 92;

  @FunctionalInterface
  public interface RowSink {
    void add(ByteString key, ByteString value) throws IOException;
  }

  private final Path path;
  private final FileChannel file;
  private final PageAssembler assembler = new PageAssembler(this::writeAt);

  /** The file must not exist. */
  public SqliteFile(Path path) throws IOException {
    this.path = path;
    this.file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
  }

  public static boolean hasRow(ByteString key) {
    return key.equals(SqlKeys.HEAD) || key.equals(SqlKeys.SCHEMA) || SqlKeys.isOfPage(key);
  }

  /** The rows must come in the order of their keys. */
  public void add(ByteString key, ByteString value) throws IOException {
    assembler.add(key, value);
  }

  private void writeAt(long position, byte[] bytes) throws IOException {
    Channels.newOutputStream(file.position(position)).write(bytes);
  }

  /**
   * Completes the file. Returns what {@link #read} needs beside it: its hash and its migrations.
   */
  public ByteString finish() throws IOException {
    assembler.endPage();
    long bytes = assembler.fileBytes();
    Schema schema = assembler.schema();
    if (file.size() < bytes) {
      writeAt(bytes - 1, new byte[1]);
    }
    Schema settled =
        new Schema(
            schema.fingerprint(), schema.leastVersion(), schema.checksums(), ByteString.EMPTY);
    return hashOf(path).concat(settled.encode());
  }

  public int migrations() {
    return assembler.schema().version();
  }

  /** Whether it has deleted data that was still to be erased. */
  public boolean isErasing() {
    return assembler.needsSweep();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /**
   * Gives the rows of a file, which may have been edited since it was written.
   *
   * @param notes the result of {@link #finish}
   * @param isErasing whether the rows are to say that all pages and indexes need a sweep
   * @throws IllegalArgumentException with the reason, if an object could not use the file
   */
  public static void read(Path path, ByteString notes, boolean isErasing, RowSink rows)
      throws IOException {
    long bytes = Files.size(path);
    require(bytes > 0 && bytes % PageDiff.PAGE_BYTES == 0, "its size is no multiple of 4 KiB");
    int pages = Math.toIntExact(bytes / PageDiff.PAGE_BYTES);
    ByteString hash = hashOf(path);
    Schema schema = schemaIn(notes);
    // Databases with one fingerprint share connections, so an edited one needs its own.
    boolean isEdited = !notes.startsWith(hash);
    long stamp = hash.asReadOnlyByteBuffer().getLong() | 1;
    // Without a word on erasure, the first write has all pages swept.
    ByteBuffer head = ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(stamp).putInt(pages);
    Map<ByteString, ByteString> firstRows = new LinkedHashMap<>();
    firstRows.put(SqlKeys.SCHEMA, (isEdited ? schema.withFingerprint(hash) : schema).encode());
    firstRows.put(SqlKeys.HEAD, ByteString.copyFrom(head.flip()));
    if (isErasing) {
      firstRows.put(
          SqlKeys.HEAD, Database.headOf(stamp, pages, Erasure.UNDER_WAY, DeletedWords.OVERDUE));
    }
    for (Map.Entry<ByteString, ByteString> row : firstRows.entrySet()) {
      rows.add(row.getKey(), row.getValue());
    }
    if (isErasing) {
      var all = new BitSet();
      all.set(1, pages + 1);
      for (PagesToSweep row : PagesToSweep.rowsOf(all, stamp)) {
        rows.add(row.key(), row.value());
      }
    }
    try (var in = new RandomAccessFile(path.toFile(), "r")) {
      var diff = new PageDiff();
      for (int page = 1; page <= pages; page++) {
        ByteString base = baseOf(page, in, diff);
        if (!base.isEmpty()) {
          rows.add(SqlKeys.row(page, 0), base);
        }
      }
      if (isEdited) {
        EditedDatabase.requireSound(firstRows, page -> baseOf(page, in, diff));
      }
    }
  }

  private static ByteString baseOf(int page, RandomAccessFile in, PageDiff diff)
      throws IOException {
    byte[] content = new byte[PageDiff.PAGE_BYTES];
    in.seek((page - 1L) * PageDiff.PAGE_BYTES);
    in.readFully(content);
    if (page == 1) {
      adaptHeader(ByteBuffer.wrap(content), (int) (in.length() / PageDiff.PAGE_BYTES));
    }
    return diff.between(new byte[PageDiff.PAGE_BYTES], content);
  }

  private static Schema schemaIn(ByteString notes) {
    try {
      return Schema.decode(notes.substring(Schema.FINGERPRINT_BYTES));
    } catch (IndexOutOfBoundsException | BufferUnderflowException _) {
      throw new IllegalArgumentException("its record of migrations is not as an export writes it");
    }
  }

  private static void adaptHeader(ByteBuffer header, int pages) {
    require(header.slice(0, MAGIC.length).equals(ByteBuffer.wrap(MAGIC)), "it is no SQLite file");
    require(
        header.getChar(PAGE_SIZE_AT) == PageDiff.PAGE_BYTES && header.get(RESERVED_BYTES_AT) == 0,
        "its pages must have 4 KiB");
    require(
        header.get(WRITE_VERSION_AT) == 1, "it is in WAL mode. Run PRAGMA journal_mode = DELETE");
    require(header.getInt(VACUUM_AT) == 0, "auto_vacuum must be off");
    require(header.getInt(ENCODING_AT) <= 1, "its texts must be UTF-8");
    boolean namesItsSize = header.getInt(COUNTER_AT) == header.getInt(COUNTER_COPY_AT);
    require(!namesItsSize || header.getInt(PAGES_AT) <= pages, "it is cut short");
    header.putInt(COUNTER_AT, 0).putInt(COUNTER_COPY_AT, 0).putInt(PAGES_AT, pages);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  private static ByteString hashOf(Path path) throws IOException {
    MessageDigest digest = Fingerprint.sha256();
    try (var in = new DigestInputStream(Files.newInputStream(path), digest)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    return ByteString.copyFrom(digest.digest(), 0, Schema.FINGERPRINT_BYTES);
  }
}
