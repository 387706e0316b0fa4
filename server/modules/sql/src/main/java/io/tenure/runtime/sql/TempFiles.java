package io.tenure.runtime.sql;

import io.tenure.runtime.HostFault;
import io.tenure.runtime.Violation;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The files in which one connection sorts, and keeps intermediate results that outgrow its memory.
 * They lie in the JVM's temporary folder, but have no name there, so not even a crash leaves any.
 */
final class TempFiles {
  private static final int MOST_FILES = 64;

  private final Map<Long, TempFile> open = new HashMap<>();
  private long lastNumber;
  private long bytes;
  private long mostBytes;

  void limitTo(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Returns the new file's number, which is above 0. */
  long open() {
    if (open.size() == MOST_FILES) {
      throw new Violation("a statement may have at most " + MOST_FILES + " temporary files");
    }
    try {
      Path path = Files.createTempFile("tenure-sql", null);
      try {
        // Unlike a channel, this is not closed by an interrupt.
        open.put(++lastNumber, new TempFile(new RandomAccessFile(path.toFile(), "rw")));
      } finally {
        Files.delete(path);
      }
      return lastNumber;
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  Vfs.File get(long number) {
    return open.get(number);
  }

  void close(long number) {
    TempFile closed = open.remove(number);
    bytes -= closed.size;
    try {
      closed.file.close();
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  private static HostFault unusable(IOException cause) {
    return new HostFault("SQL cannot use the host's temporary folder (java.io.tmpdir)", cause);
  }

  private final class TempFile implements Vfs.File {
    private final RandomAccessFile file;
    private long size;

    TempFile(RandomAccessFile file) {
      this.file = file;
    }

    @Override
    public int read(long address, int length, long offset) {
      var buffer = new byte[length];
      int present = Math.clamp(size - offset, 0, length);
      try {
        file.seek(offset);
        file.readFully(buffer, 0, present);
      } catch (IOException e) {
        throw unusable(e);
      }
      Native.setBytes(address, buffer, 0, length);
      return present == length ? Sqlite.OK : Sqlite.IOERR_SHORT_READ;
    }

    @Override
    public int write(long address, int length, long offset) {
      resize(Math.max(size, offset + length));
      try {
        file.seek(offset);
        file.write(Native.getBytes(address, length));
      } catch (IOException e) {
        throw unusable(e);
      }
      return Sqlite.OK;
    }

    @Override
    public int truncate(long newSize) {
      resize(newSize);
      try {
        file.setLength(newSize);
      } catch (IOException e) {
        throw unusable(e);
      }
      return Sqlite.OK;
    }

    @Override
    public long size() {
      return size;
    }

    private void resize(long newSize) {
      if (bytes + newSize - size > mostBytes) {
        throw new Violation(
            "the SQL needs more than " + (mostBytes >> 20) + " MiB of temporary files");
      }
      bytes += newSize - size;
      size = newSize;
    }
  }
}
