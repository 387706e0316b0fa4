package io.tenure.kv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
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
    Stepper rows;

    /** That of its present row. If it is at none, it has no more rows below this. */
    byte[] key;

    Source(int age, byte[] firstKey, Function<ReadOptions, RocksIterator> opener) {
      this.age = age;
      this.key = firstKey;
      this.opener = opener;
    }

    boolean isAtRow() {
      return rows != null && rows.key() != null;
    }

    /** Returns false if it has nothing more. */
    boolean step(byte[] to) {
      if (rows == null) {
        rows = new Stepper(key, to, /* downwards= */ false, opener);
      }
      if (!rows.step()) {
        return false;
      }
      key = isAtRow() ? rows.key() : rows.position();
      return true;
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

  /** As {@link Snapshot#scanSlice}. */
  void scanSlice(
      byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor, Consumer<byte[]> onCut) {
    List<Source> sources = new ArrayList<>();
    for (Family family : newestFirst) {
      Function<ReadOptions, RocksIterator> opener = it -> family.newIterator(frozen(it));
      family
          .firstPossibleKeyFrom(from)
          .ifPresent(key -> sources.add(new Source(sources.size(), key, opener)));
    }
    sources.add(new Source(sources.size(), from, it -> db.newIterator(frozen(it))));
    sources.removeIf(source -> Arrays.compareUnsigned(source.key, to) >= 0);
    try {
      merge(sources, from, to, visitor, onCut);
    } finally {
      sources.stream().filter(it -> it.rows != null).forEach(it -> it.rows.close());
    }
  }

  @Override
  public void close() {
    db.releaseSnapshot(moment);
    onClose.run();
  }

  /** One pass over everything must not push the rows that objects are using out of the cache. */
  private ReadOptions frozen(ReadOptions options) {
    return options.setSnapshot(moment).setTotalOrderSeek(true).setFillCache(false);
  }

  private void merge(
      List<Source> sources,
      byte[] from,
      byte[] to,
      BiPredicate<byte[], byte[]> visitor,
      Consumer<byte[]> onCut) {
    var budget = new ScanBudget(db);
    Queue<Source> waiting = new PriorityQueue<>(BY_KEY_THEN_NEWEST);
    waiting.addAll(sources);
    byte[] lastVisited = null;
    while (!waiting.isEmpty()) {
      Source next = waiting.remove();
      boolean isNew = !Arrays.equals(next.key, lastVisited);
      if (isNew && budget.isSpent() && !Arrays.equals(next.key, from)) {
        onCut.accept(next.key);
        return;
      } else if (isNew && next.isAtRow()) {
        lastVisited = next.key;
        if (!visitor.test(next.key, next.rows.value())) {
          return;
        }
      }
      if (next.step(to)) {
        waiting.add(next);
      }
    }
  }
}
