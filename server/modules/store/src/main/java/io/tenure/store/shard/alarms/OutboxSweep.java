package io.tenure.store.shard.alarms;

import io.tenure.kv.SingleRead;
import io.tenure.kv.Table;
import io.tenure.loop.Loop;
import io.tenure.store.shard.leases.Leases;
import io.tenure.store.shard.state.AlarmIndex;
import io.tenure.wire.OutboxWakes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Finds the outboxes whose wake-up is further ahead than any owner puts it. It was set by a wall
 * clock that is ahead of this leader's, and would keep messages waiting for as long as they differ.
 *
 * <p>They are among the future rows of the {@link AlarmIndex}, which the sweep reads a page at a
 * time. The index knows how late an outbox can be, so with sound clocks only the first sweep reads
 * anything.
 */
public final class OutboxSweep {
  private static final int PAGE_ROWS = 128;

  /** Between two sweeps. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private final Loop loop;
  private final Table table;
  private final AlarmIndex index;
  private final Leases leases;

  /** Where the next page begins, or null between two sweeps. */
  private byte[] position;

  private long throughMillis;
  private long nextPageNanos;

  /** The page that is being read, or null. */
  private SingleRead page;

  public OutboxSweep(Loop loop, Table table, AlarmIndex index, Leases leases) {
    this.loop = loop;
    this.table = table;
    this.index = index;
    this.leases = leases;
    this.nextPageNanos = loop.nanoTime();
  }

  /** Reads the next page, if one is due. The leader calls this while no search is under way. */
  public void tick(Consumer<List<String>> wake) {
    long soundMillis = loop.wallMillis() + OutboxWakes.MOST_BELIEVED_MILLIS;
    if (page != null) {
      page.request();
      return;
    } else if (loop.nanoTime() - nextPageNanos < 0 || !index.hasBeenSearched()) {
      return;
    } else if (position == null && index.mayHaveOutboxAfter(soundMillis)) {
      throughMillis = index.lowerOutboxBoundTo(soundMillis);
      position =
          index.mayHaveDue(throughMillis) ? AlarmIndex.firstPositionAfter(soundMillis) : null;
    }
    if (position != null) {
      page = new SingleRead(table, new Page(soundMillis, wake));
      page.request();
    }
  }

  /** Runs on a reader's thread, since it may wait for the disk. */
  private final class Page implements Runnable {
    private final byte[] from = position;
    private final long toMillis = throughMillis;
    private final Predicate<String> isHidden = index.hiddenFromSearch();
    private final long soundMillis;
    private final Consumer<List<String>> wake;
    private final List<String> late = new ArrayList<>();
    private long latestMillis;
    private int rows;
    private byte[] next;

    Page(long soundMillis, Consumer<List<String>> wake) {
      this.soundMillis = soundMillis;
      this.wake = wake;
    }

    @Override
    public void run() {
      byte[] cut = index.searchSlice(from, AlarmIndex.AFTER_ALL, isHidden, this::visit);
      if (cut != null && AlarmIndex.millisOf(cut) <= toMillis) {
        next = cut;
      }
      loop.execute(this::finish);
    }

    private boolean visit(String object, long millis) {
      if (millis > toMillis) {
        return false;
      } else if (rows++ == PAGE_ROWS) {
        next = AlarmIndex.position(millis, object);
        return false;
      }
      long outboxMillis = leases.readPastTheCache(object).getOutboxMillis();
      latestMillis = Math.max(latestMillis, outboxMillis);
      if (outboxMillis > soundMillis) {
        late.add(object);
      }
      return true;
    }

    private void finish() {
      page = null;
      position = next;
      nextPageNanos = loop.nanoTime() + (next == null ? PAUSE_NANOS : 0);
      // A wake-up may be lost, so the next sweep looks again.
      index.raiseOutboxBoundTo(latestMillis);
      if (next == null) {
        index.sweepEnded();
      }
      wake.accept(late);
    }
  }
}
