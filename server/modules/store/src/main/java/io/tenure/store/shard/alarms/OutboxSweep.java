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
 *
 * <p>Among millions of alarms, a sweep takes too long to find them, or to find them again after a
 * lost wake-up. So meanwhile a short pass repeatedly reads the rows just below the latest wake-up
 * that this replica has seen, where that clock has put all of its own.
 */
public final class OutboxSweep {
  private static final int PAGE_ROWS = 128;

  /** Between two sweeps. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private final Loop loop;
  private final Table table;
  private final AlarmIndex index;
  private final Leases leases;
  private final Pass whole;
  private final Pass ofTheLatest;

  public OutboxSweep(Loop loop, Table table, AlarmIndex index, Leases leases) {
    this.loop = loop;
    this.table = table;
    this.index = index;
    this.leases = leases;
    this.whole = new Pass();
    this.ofTheLatest = new Pass();
  }

  /** Reads the next page, if one is due. The leader calls this while no search is under way. */
  public void tick(Consumer<List<String>> wake) {
    long soundMillis = loop.wallMillis() + OutboxWakes.MOST_BELIEVED_MILLIS;
    if (whole.mayBegin() && index.mayHaveOutboxAfter(soundMillis)) {
      whole.begin(soundMillis, index.lowerOutboxBoundTo(soundMillis));
    }
    long latestMillis = index.latestSeenOutboxMillis();
    long nearMillis = latestMillis - OutboxWakes.MOST_BELIEVED_MILLIS;
    if (ofTheLatest.mayBegin() && whole.isLong() && latestMillis > soundMillis) {
      ofTheLatest.begin(Math.max(nearMillis, soundMillis), latestMillis);
    }
    whole.advance(soundMillis, wake);
    ofTheLatest.advance(soundMillis, wake);
  }

  private final class Pass {
    /** Where the next page begins, or null between two passes. */
    byte[] position;

    long throughMillis;
    long nextPassNanos = loop.nanoTime();
    boolean hasReadAPage;

    /** The page that is being read, or null. */
    SingleRead page;

    boolean mayBegin() {
      return position == null && loop.nanoTime() - nextPassNanos >= 0 && index.hasBeenSearched();
    }

    boolean isLong() {
      return position != null && hasReadAPage;
    }

    void begin(long afterMillis, long lastMillis) {
      throughMillis = lastMillis;
      hasReadAPage = false;
      position = index.mayHaveDue(lastMillis) ? AlarmIndex.firstPositionAfter(afterMillis) : null;
    }

    void advance(long soundMillis, Consumer<List<String>> wake) {
      if (page == null && position != null && index.hasBeenSearched()) {
        page = new SingleRead(table, new Page(this, soundMillis, wake));
      }
      if (page != null) {
        page.request();
      }
    }
  }

  /** Runs on a reader's thread, since it may wait for the disk. */
  private final class Page implements Runnable {
    private final Pass pass;
    private final byte[] from;
    private final long toMillis;
    private final Predicate<String> isHidden = index.hiddenFromSearch();
    private final long soundMillis;
    private final Consumer<List<String>> wake;
    private final List<String> late = new ArrayList<>();
    private long latestMillis;
    private int rows;
    private byte[] next;

    Page(Pass pass, long soundMillis, Consumer<List<String>> wake) {
      this.pass = pass;
      this.from = pass.position;
      this.toMillis = pass.throughMillis;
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
      pass.page = null;
      pass.position = next;
      pass.hasReadAPage = true;
      pass.nextPassNanos = loop.nanoTime() + PAUSE_NANOS;
      if (!late.isEmpty()) {
        ofTheLatest.nextPassNanos = pass.nextPassNanos;
      }
      // A wake-up may be lost, so the next sweep looks again.
      index.raiseOutboxBoundTo(latestMillis);
      if (next == null && pass.equals(whole)) {
        index.sweepEnded();
      }
      wake.accept(late);
    }
  }
}
