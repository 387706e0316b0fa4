package io.tenure.schedules.cluster;

import io.tenure.schedules.jvm.Scheduler;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Function;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** What patched code calls where it would wait for a disk. */
public final class DiskHooks {
  private static Function<String, Node> nodes;

  private DiskHooks() {}

  /** The function finds a node by the name of its process. */
  static void install(Function<String, Node> byName) {
    nodes = byName;
  }

  /** A sync takes simulated time, so that a crash can fall between the steps of a change. */
  public static void sync(FileChannel channel, boolean withMetadata) throws IOException {
    if (!channel.isOpen()) {
      throw new ClosedChannelException();
    }
    disk().sync(pathOf(channel));
  }

  public static int write(FileChannel channel, ByteBuffer bytes, long offset) throws IOException {
    disk().overwrites.note(pathOf(channel), offset, bytes.remaining());
    return channel.write(bytes, offset);
  }

  /** Refuses writes that sync by themselves, as a file system may, since those take real time. */
  public static FileChannel openFile(Path path, OpenOption... options) throws IOException {
    if (List.of(options).contains(StandardOpenOption.DSYNC)) {
      throw new UnsupportedOperationException("DSYNC");
    }
    return disk().openFiles.add(FileChannel.open(path, options));
  }

  public static RocksDB openTable(
      DBOptions options,
      String folder,
      List<ColumnFamilyDescriptor> families,
      List<ColumnFamilyHandle> handles)
      throws RocksDBException {
    return disk().openFiles.add(RocksDB.open(options, folder, families, handles));
  }

  static Disk disk() {
    return nodes.apply(Scheduler.currentProcess().name()).disk();
  }

  private static Path pathOf(FileChannel channel) {
    try {
      Field path = channel.getClass().getDeclaredField("path");
      path.setAccessible(true);
      return Path.of((String) path.get(channel));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK's file channels do not know their paths", e);
    }
  }

  /**
   * RocksDB's threads are real. A checkpoint is what sets them to work, so waiting for them here
   * keeps them from changing files behind the simulation's back.
   */
  public static Checkpoint checkpointOnceIdle(RocksDB db) throws RocksDBException {
    try (var options = new FlushOptions()) {
      db.flush(options);
    }
    db.pauseBackgroundWork();
    db.continueBackgroundWork();
    return Checkpoint.create(db);
  }
}
