package io.tenure.schedules.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDB;

/**
 * The files that one simulated process has open. A kernel would close them when the process dies.
 * Here they would stay open until the schedule ends, and hundreds of crashes reach the limit.
 */
final class OpenFiles {
  private final List<FileChannel> channels = new ArrayList<>();
  private final List<RocksDB> tables = new ArrayList<>();

  FileChannel add(FileChannel channel) {
    channels.removeIf(each -> !each.isOpen());
    channels.add(channel);
    return channel;
  }

  RocksDB add(RocksDB table) {
    tables.removeIf(each -> !each.isOwningHandle());
    tables.add(table);
    return table;
  }

  /** Closing may write to the files, so the folder must be of no further use. */
  void closeAll() {
    tables.forEach(RocksDB::close);
    tables.clear();
    for (FileChannel channel : channels) {
      try {
        channel.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    channels.clear();
  }
}
