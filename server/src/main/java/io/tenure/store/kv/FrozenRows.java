package io.tenure.store.kv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** The rows of all of a database's families, as they were at one moment, in one order. */
final class FrozenRows implements AutoCloseable {
  private static final Comparator<Source> BY_KEY_THEN_NEWEST =
      Comparator.<Source, byte[]>comparing(source -> source.key, Arrays::compareUnsigned)
          .thenComparingInt(source -> source.age);

  /**
   * One family's place in a scan. Opening it reads from each of its files, so that waits until the
   * scan has come to its lowest key.
   */
  private static final class Source {
    final int age;
    final Function<ReadOptions, RocksIterator> opener;
    RocksIterator rows;
    byte[] key;

    Source(int age, byte[] firstKey, Function<ReadOptions, RocksIterator> opener) {
      this.age = age;
      this.key = firstKey;
      this.opener = opener;
    }

    /** Moves to its first row, or to its next. Returns false if there is none. */
    boolean advance(ReadOptions options) throws RocksDBException {
      if (rows == null) {
        rows = opener.apply(options);
        rows.seek(key);
      } else {
        rows.next();
      }
      rows.status();
      key = rows.isValid() ? rows.key() : null;
      return key != null;
    }
  }

  private final RocksDB db;
  private final org.rocksdb.Snapshot moment;
  private final List<Family> newestFirst;
  private final Runnable onClose;

  /** None of the families may be dropped until {@code onClose} has run. */
  FrozenRows(RocksDB db, List<Family> newestFirst, Runnable onClose) {
    this.db = db;
    this.moment = db.getSnapshot();
    this.newestFirst = newestFirst;
    this.onClose = onClose;
  }

  /** Visits the rows from this key upwards, until the visitor returns false. */
  void scan(byte[] from, BiPredicate<byte[], byte[]> visitor) {
    List<Source> sources = new ArrayList<>();
    for (Family family : newestFirst) {
      family
          .firstPossibleKeyFrom(from)
          .ifPresent(key -> sources.add(new Source(sources.size(), key, family::newIterator)));
    }
    sources.add(new Source(sources.size(), from, db::newIterator));
    try (ReadOptions options = new ReadOptions()) {
      // One pass over everything must not push the rows that objects are using out of the cache.
      options.setSnapshot(moment).setTotalOrderSeek(true).setFillCache(false);
      try {
        merge(sources, options, visitor);
      } finally {
        sources.stream().filter(it -> it.rows != null).forEach(it -> it.rows.close());
      }
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  @Override
  public void close() {
    db.releaseSnapshot(moment);
    onClose.run();
  }

  private static void merge(
      List<Source> sources, ReadOptions options, BiPredicate<byte[], byte[]> visitor)
      throws RocksDBException {
    Queue<Source> waiting = new PriorityQueue<>(BY_KEY_THEN_NEWEST);
    waiting.addAll(sources);
    byte[] lastVisited = null;
    while (!waiting.isEmpty()) {
      Source next = waiting.remove();
      if (next.rows != null && !Arrays.equals(next.key, lastVisited)) {
        lastVisited = next.key;
        if (!visitor.test(next.key, next.rows.value())) {
          return;
        }
      }
      if (next.advance(options)) {
        waiting.add(next);
      }
    }
  }
}
