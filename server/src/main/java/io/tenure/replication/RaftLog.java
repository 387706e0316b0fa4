package io.tenure.replication;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import io.tenure.kv.DiskException;
import io.tenure.kv.Rocks;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A replica's Raft log in RocksDB. Every change is one atomic, synced batch.
 *
 * <p>A failed write blows the fuse and is not reported to JRaft, whose log thread would then leave
 * others waiting for ever. With the fuse blown, nobody hears JRaft acknowledge that write.
 */
final class RaftLog implements LogStorage, AutoCloseable {
  static final LogEntryCodecFactory CODEC = LogEntryV2CodecFactory.getInstance();

  private static final byte[] FIRST_INDEX_KEY = {'b'};
  private static final char CONFIGURATIONS = 'c';
  private static final char ENTRIES = 'e';

  private final RocksDB db;
  private final Fuse fuse;
  private final WriteOptions synced = new WriteOptions().setSync(true);
  private final Stopwatch writing = new Stopwatch();
  private final List<ConfigurationEntry> configurationsAtOpen = new ArrayList<>();

  /** JRaft's threads may still read after it has stopped, and a closed RocksDB would crash them. */
  private final ReadWriteLock closing = new ReentrantReadWriteLock();

  private volatile long firstIndex = 1;
  private volatile long lastIndex;

  RaftLog(Rocks rocks, Path folder, Fuse fuse) {
    this.db = rocks.openLog(folder);
    this.fuse = fuse;
    try {
      load();
    } catch (RocksDBException | DiskException e) {
      close();
      throw failure(e);
    }
  }

  boolean isStuck() {
    return writing.isStuck();
  }

  @Override
  public boolean init(LogStorageOptions options) {
    configurationsAtOpen.forEach(options.getConfigurationManager()::add);
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    return firstIndex;
  }

  @Override
  public long getLastLogIndex() {
    return lastIndex;
  }

  @Override
  public LogEntry getEntry(long index) {
    closing.readLock().lock();
    try {
      if (!db.isOwningHandle()) {
        return null;
      }
      // The bounds come second: JRaft fails if a truncation overtakes a read that it has begun.
      byte[] stored = db.get(key(ENTRIES, index));
      return stored == null && (index < firstIndex || index > lastIndex) ? null : decode(stored);
    } catch (RocksDBException | DiskException e) {
      fuse.blow(failure(e));
      return null;
    } finally {
      closing.readLock().unlock();
    }
  }

  @Override
  @SuppressWarnings("deprecation") // Part of the interface, though JRaft no longer calls it.
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    write(
        batch -> {
          for (LogEntry entry : entries) {
            byte[] encoded = CODEC.encoder().encode(entry);
            batch.put(key(ENTRIES, entry.getId().getIndex()), encoded);
            if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
              batch.put(key(CONFIGURATIONS, entry.getId().getIndex()), encoded);
            }
          }
        });
    if (!entries.isEmpty()) {
      lastIndex = entries.getLast().getId().getIndex();
    }
    return entries.size();
  }

  @Override
  public boolean truncatePrefix(long firstKept) {
    return keepOnly(Math.max(firstIndex, firstKept), Math.max(lastIndex, firstKept - 1));
  }

  @Override
  public boolean truncateSuffix(long lastKept) {
    return keepOnly(firstIndex, lastKept);
  }

  @Override
  public boolean reset(long nextIndex) {
    return keepOnly(nextIndex, nextIndex - 1);
  }

  /** Whoever opened the log closes it. */
  @Override
  public void shutdown() {}

  @Override
  public void close() {
    closing.writeLock().lock();
    try {
      db.close();
      synced.close();
    } finally {
      closing.writeLock().unlock();
    }
  }

  private boolean keepOnly(long first, long last) {
    long oldFirst = firstIndex;
    long oldLast = lastIndex;
    firstIndex = first;
    lastIndex = last;
    write(
        batch -> {
          batch.put(FIRST_INDEX_KEY, ByteBuffer.allocate(Long.BYTES).putLong(first).array());
          for (char kind : new char[] {CONFIGURATIONS, ENTRIES}) {
            if (oldFirst < first) {
              batch.deleteRange(key(kind, oldFirst), key(kind, first));
            }
            if (last < oldLast) {
              batch.deleteRange(key(kind, last + 1), key(kind, oldLast + 1));
            }
          }
        });
    return true;
  }

  private interface Change {
    void addTo(WriteBatch batch) throws RocksDBException;
  }

  private void write(Change change) {
    closing.readLock().lock();
    writing.start();
    try (WriteBatch batch = new WriteBatch()) {
      if (!fuse.isBlown()) {
        change.addTo(batch);
        db.write(synced, batch);
      }
    } catch (RocksDBException e) {
      fuse.blow(failure(e));
    } finally {
      writing.stop();
      closing.readLock().unlock();
    }
  }

  private void load() throws RocksDBException {
    byte[] first = db.get(FIRST_INDEX_KEY);
    firstIndex = first == null ? 1 : ByteBuffer.wrap(first).getLong();
    lastIndex = firstIndex - 1;
    try (RocksIterator cursor = db.newIterator()) {
      cursor.seek(key(CONFIGURATIONS, 0));
      for (; cursor.isValid() && cursor.key()[0] == CONFIGURATIONS; cursor.next()) {
        LogEntry entry = decode(cursor.value());
        List<PeerId> old = entry.getOldPeers();
        configurationsAtOpen.add(
            new ConfigurationEntry(
                entry.getId(),
                new Configuration(entry.getPeers()),
                old == null ? new Configuration() : new Configuration(old)));
      }
      cursor.status();
      cursor.seekToLast();
      if (cursor.isValid() && cursor.key()[0] == ENTRIES) {
        lastIndex = decode(cursor.value()).getId().getIndex();
      }
      cursor.status();
    }
  }

  private static LogEntry decode(byte[] stored) {
    LogEntry entry = stored == null ? null : CODEC.decoder().decode(stored);
    if (entry == null || entry.isCorrupted()) {
      throw DiskException.damaged("a log entry is missing, or does not match its checksum");
    }
    return entry;
  }

  private static DiskException failure(Exception e) {
    return e instanceof RocksDBException rocks ? DiskException.of(rocks) : (DiskException) e;
  }

  private static byte[] key(char kind, long index) {
    return ByteBuffer.allocate(1 + Long.BYTES).put((byte) kind).putLong(index).array();
  }
}
