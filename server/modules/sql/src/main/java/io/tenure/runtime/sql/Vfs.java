package io.tenure.runtime.sql;

import io.tenure.runtime.sandbox.StopCheck;
import java.lang.foreign.Arena;
import java.nio.ByteOrder;

/**
 * What SQLite has in place of an operating system: the connection's database, nameless temporary
 * files, and the turn's clock. It can open nothing else.
 */
final class Vfs {
  static final long NAME = Arena.global().allocateFrom("tenure").address();

  private static final int VERSION = 2;
  private static final int MOST_PATH_BYTES = 64;
  private static final int OPEN_MAIN_DB = 0x100;
  private static final int IOCAP_POWERSAFE_OVERWRITE = 0x1000;
  private static final int SECTOR_BYTES = 512;

  /** The start of 1970, in milliseconds since the start of the Julian days. */
  private static final long EPOCH_JULIAN_MILLIS = 210_866_760_000_000L;

  /**
   * A {@code sqlite3_file} is a pointer to its methods and a number, which is 0 for the database.
   */
  private static final int FILE_BYTES = 2 * Long.BYTES;

  private static final long RETURN_OK = constant(Sqlite.OK);
  private static final long FILE_METHODS =
      Native.struct(
          /* iVersion */ 1,
          /* xClose */ method((it, file, _, _, _) -> it.closeFile(numberOf(file))),
          /* xRead */ method(Vfs::read),
          /* xWrite */ method(Vfs::write),
          /* xTruncate */ method((it, file, size, _, _) -> it.file(numberOf(file)).truncate(size)),
          /* xSync */ RETURN_OK,
          /* xFileSize */ method(
              (it, file, out, _, _) -> give(out, it.file(numberOf(file)).size())),
          /* xLock */ RETURN_OK,
          /* xUnlock */ RETURN_OK,
          /* xCheckReservedLock */ method((_, _, out, _, _) -> giveFalse(out)),
          /* xFileControl */ constant(Sqlite.NOTFOUND),
          /* xSectorSize */ constant(SECTOR_BYTES),
          /* xDeviceCharacteristics */ constant(IOCAP_POWERSAFE_OVERWRITE));

  /** An open file. The results are SQLite's codes. */
  interface File {
    int read(long address, int length, long offset) throws Exception;

    int write(long address, int length, long offset) throws Exception;

    int truncate(long size) throws Exception;

    long size();
  }

  @FunctionalInterface
  private interface Method {
    int call(Connection connection, long a, long b, long c, long d) throws Exception;
  }

  private Vfs() {}

  /** A {@code sqlite3_vfs}. SQLite takes its randomness from the default one. */
  static long struct() {
    return Native.struct(
        /* iVersion, szOsFile */ twoInts(VERSION, FILE_BYTES),
        /* mxPathname */ twoInts(MOST_PATH_BYTES, 0),
        /* pNext */ 0,
        /* zName */ NAME,
        /* pAppData */ 0,
        /* xOpen */ method((it, _, name, file, flags) -> open(it, name, file, (int) flags)),
        /* xDelete */ RETURN_OK,
        /* xAccess */ method((_, _, _, _, out) -> giveFalse(out)),
        /* xFullPathname */ method((_, _, _, _, out) -> giveName(out)),
        /* xDlOpen, xDlError, xDlSym, xDlClose */ RETURN_OK,
        RETURN_OK,
        RETURN_OK,
        RETURN_OK,
        /* xRandomness, xSleep, xCurrentTime, xGetLastError */ RETURN_OK,
        RETURN_OK,
        RETURN_OK,
        RETURN_OK,
        /* xCurrentTimeInt64 */ method(
            (it, _, out, _, _) -> give(out, it.nowMillis() + EPOCH_JULIAN_MILLIS)));
  }

  private static int open(Connection connection, long name, long file, int flags) throws Exception {
    Native.setLong(file, 0);
    boolean isDatabase = (flags & OPEN_MAIN_DB) != 0;
    if (name != 0 && !isDatabase) {
      return Sqlite.CANTOPEN;
    }
    Native.setLong(file + Long.BYTES, name != 0 ? 0 : connection.tempFiles.open());
    return give(file, FILE_METHODS);
  }

  private static int read(Connection connection, long file, long to, long length, long offset)
      throws Exception {
    StopCheck.checkLoop();
    Visit.current().throwIfFailed();
    return connection.file(numberOf(file)).read(to, (int) length, offset);
  }

  private static int write(Connection connection, long file, long from, long length, long offset)
      throws Exception {
    return connection.file(numberOf(file)).write(from, (int) length, offset);
  }

  private static long numberOf(long file) {
    return Native.getLong(file + Long.BYTES);
  }

  private static int give(long out, long value) {
    Native.setLong(out, value);
    return Sqlite.OK;
  }

  private static int giveFalse(long out) {
    Native.setInt(out, 0);
    return Sqlite.OK;
  }

  private static int giveName(long out) {
    Native.setBytes(out, new byte[] {'d', 'b', 0}, 0, 3);
    return Sqlite.OK;
  }

  private static long twoInts(long first, long second) {
    assert ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN);
    return first | second << Integer.SIZE;
  }

  private static long constant(int result) {
    return Native.pointerTo((_, _, _, _, _, _) -> result);
  }

  private static long method(Method method) {
    return Native.pointerTo(
        (a, b, c, d, _, _) -> {
          Visit visit = Visit.current();
          try {
            return method.call(visit.connection(), a, b, c, d);
          } catch (Throwable thrown) {
            visit.fail(thrown);
            return Sqlite.IOERR;
          }
        });
  }
}
