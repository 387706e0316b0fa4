package io.tenure.store.shard.alarms;

import io.tenure.kv.SingleRead;
import io.tenure.kv.Table;
import io.tenure.loop.Loop;
import io.tenure.store.shard.state.AlarmIndex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * During a backlog, searches the {@link AlarmIndex} from the present backwards, again and again. So
 * an object that fell due after the backlog began does not wait for its end, even if no leader saw
 * it fall due or its wake-up was lost. No other search relies on this one.
 */
final class RecentSearch {
  /** Longer than any failover. */
  private static final long DEPTH_MILLIS = 60_000;

  /** Each start from the present has to pass over all the rows that have been deleted. */
  private static final long RESTART_NANOS = Duration.ofSeconds(2).toNanos();

  private final Loop loop;
  private final Table table;
  private final AlarmIndex index;
  private final AlarmSearches.Line line;

  /** The rows below this are read next. It is null once they all have been. */
  private byte[] position;

  private long restartNanos;

  /** Null while it is idle. */
  private SingleRead slice;

  RecentSearch(Loop loop, Table table, AlarmIndex index, AlarmSearches.Line line) {
    this.loop = loop;
    this.table = table;
    this.index = index;
    this.line = line;
    this.restartNanos = loop.nanoTime();
  }

  /** To be called at every tick of a backlog. */
  void tick() {
    if (slice != null) {
      slice.request();
      return;
    } else if (loop.nanoTime() - restartNanos >= 0) {
      restartNanos = loop.nanoTime() + RESTART_NANOS;
      position = AlarmIndex.firstPositionAfter(loop.wallMillis());
    }
    read();
  }

  private void read() {
    long fromMillis = Math.max(0, loop.wallMillis() - DEPTH_MILLIS);
    if (position != null && AlarmIndex.millisOf(position) > fromMillis && line.room() > 0) {
      slice = new SingleRead(table, new Slice(AlarmIndex.position(fromMillis, "")));
      slice.request();
    }
  }

  /** Runs on a reader's thread, since it may wait for the disk. */
  private final class Slice implements Runnable {
    private final byte[] from;
    private final byte[] to = position;
    private final int room = line.room();
    private final Predicate<String> isWoken = line.alreadyFound();
    private final Predicate<String> isHidden = index.hiddenFromSearch();
    private final List<String> due = new ArrayList<>();
    private byte[] last;

    Slice(byte[] from) {
      this.from = from;
    }

    @Override
    public void run() {
      byte[] cut = index.searchSlice(from, to, /* downwards= */ true, isHidden, this::visit);
      loop.execute(
          () -> {
            slice = null;
            position = due.size() == room ? last : cut;
            line.add(due);
            if (cut != null) {
              read();
            }
          });
    }

    private boolean visit(String object, long millis) {
      if (!isWoken.test(object)) {
        due.add(object);
        last = AlarmIndex.position(millis, object);
      }
      return due.size() < room;
    }
  }
}
