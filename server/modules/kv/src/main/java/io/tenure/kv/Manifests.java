package io.tenure.kv;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Has a database begin a new MANIFEST, and looks at one before RocksDB does. RocksDB reads a
 * record's type before its checksum, and spins for ever on some types that only a write-ahead log
 * should have.
 *
 * <p>The file is made of blocks, and no record crosses from one to the next. A record's header is a
 * checksum of four bytes, a length of two and a type of one. Every other kind of damage, and a torn
 * tail, is left to RocksDB.
 */
final class Manifests {
  /** RocksDB begins another at this size, or once it has grown by the part below. */
  static final long USUAL_BYTES = 4 << 20;

  private static final int USUAL_GROWTH_PERCENT = 500;

  private static final int BLOCK_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 7;
  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;

  /** The types are padding, a whole record, and the first, middle and last part of one. */
  private static final int HIGHEST_TYPE = 4;

  private Manifests() {}

  /** The work must change the database's files. RocksDB then lists those in a new manifest. */
  static void beginAnotherDuring(RocksDB db, Runnable work) throws RocksDBException {
    db.setDBOptions(limits(1, 0));
    try {
      work.run();
    } finally {
      db.setDBOptions(limits(USUAL_BYTES, USUAL_GROWTH_PERCENT));
    }
  }

  /** RocksDB lets these two be changed, but the builder of its Java interface lacks them. */
  private static MutableDBOptions limits(long bytes, int growthPercent) {
    try {
      var constructor =
          MutableDBOptions.class.getDeclaredConstructor(String[].class, String[].class);
      constructor.setAccessible(true);
      return constructor.newInstance(
          new String[] {"max_manifest_file_size", "max_manifest_space_amp_pct"},
          new String[] {Long.toString(bytes), Integer.toString(growthPercent)});
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this is not the RocksDB that was built with", e);
    }
  }

  static void checkRecordTypes(Path folder) {
    try {
      String name = Files.readString(folder.resolve("CURRENT"), ISO_8859_1).strip();
      if (name.matches("MANIFEST-[0-9]+")) {
        check(folder.resolve(name));
      }
    } catch (NoSuchFileException _) {
      // The database is new, or RocksDB will say what is missing.
    } catch (IOException e) {
      throw DiskException.of(e);
    }
  }

  private static void check(Path manifest) throws IOException {
    try (InputStream in = Files.newInputStream(manifest)) {
      byte[] block;
      do {
        block = in.readNBytes(BLOCK_BYTES);
        if (!hasOnlyKnownTypes(ByteBuffer.wrap(block).order(LITTLE_ENDIAN))) {
          throw DiskException.damaged(manifest + " has a record of an unknown type");
        }
      } while (block.length == BLOCK_BYTES);
    }
  }

  private static boolean hasOnlyKnownTypes(ByteBuffer block) {
    int at = 0;
    while (at + HEADER_BYTES <= block.limit()) {
      if (Byte.toUnsignedInt(block.get(at + TYPE_OFFSET)) > HIGHEST_TYPE) {
        return false;
      }
      at += HEADER_BYTES + Short.toUnsignedInt(block.getShort(at + LENGTH_OFFSET));
    }
    return true;
  }
}
