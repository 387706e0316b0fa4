package io.tenure.store.shard;

import io.tenure.raft.api.Machine;
import io.tenure.store.kv.Snapshot;
import io.tenure.store.kv.Table;
import io.tenure.wire.ShareReport;
import io.tenure.wire.ShareSizes;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Shares;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Optional;

/**
 * Measures how many bytes a shard has in each share, and keeps the report that its leader sends to
 * the coordinator. It reads the table a slice at a time, so its cost has a fixed rate however large
 * the table is. The results of idempotency keys are left out, since they soon expire.
 */
final class ShareSurvey {
  private static final int SLICE_ROWS = 8192;
  private static final int SLICE_BYTES = 2 << 20;

  /** Between two slices, while there is a measurement. Otherwise each tick reads one. */
  private static final long SLOW_PACE_NANOS = Duration.ofSeconds(2).toNanos();

  /** Before each pass, so that none competes with a failover or with a run of transfers. */
  private static final long REST_NANOS = Duration.ofSeconds(8).toNanos();

  /** A share is reported by itself if it has this many times the mean. */
  private static final int LARGE_FACTOR = 4;

  private static final int MOST_LARGE = 32;

  /** All of objects' lasting rows lie between these two keys. */
  private static final byte[] FIRST_KEY = {'k'};

  private static final byte[] END_KEY = {'p'};

  /** One read, which happens on another thread. */
  private static final class Slice {
    final long[] bytesByShare = new long[Shares.COUNT];

    /** Null if the table has ended. */
    byte[] nextKey;

    private int rows;
    private long bytes;

    boolean add(byte[] key, byte[] value) {
      if (RowKey.of(key) instanceof RowKey.Owned owned) {
        bytesByShare[Shares.of(owned.object())] += key.length + value.length;
      }
      bytes += key.length + value.length;
      if (++rows == SLICE_ROWS || bytes >= SLICE_BYTES) {
        nextKey = Table.keyAfter(key);
      }
      return nextKey == null;
    }
  }

  private final Machine.Parts parts;
  private final ShardShares shares;
  private final GroupLocator groups;
  private final long[] bytesByShare = new long[Shares.COUNT];
  private byte[] nextKey;
  private long dueNanos;
  private long revision;

  /** The read whose result is awaited, or null. */
  private Slice reading;

  /** Null until a pass has ended at this revision. */
  private ShareSizes sizes;

  private volatile Optional<ShareReport> report = Optional.empty();

  ShareSurvey(Machine.Parts parts, ShardShares shares, GroupLocator groups) {
    this.parts = parts;
    this.shares = shares;
    this.groups = groups;
    beginPass();
  }

  /** Empty unless this replica leads. Any thread may call this. */
  Optional<ShareReport> report() {
    return report;
  }

  void leaderChanged() {
    report = Optional.empty();
    sizes = null;
    beginPass();
  }

  /** To be called only while this replica leads. */
  void tick() {
    ShareReport.Builder next = shares.report();
    if (next.getRevision() != revision) {
      revision = next.getRevision();
      sizes = null;
      beginPass();
    }
    report = Optional.of((sizes == null ? next : next.setSizes(sizes)).build());
    if (parts.loop().nanoTime() - dueNanos >= 0) {
      // The table may drop a read, which is then made again.
      dueNanos = parts.loop().nanoTime() + REST_NANOS;
      if (!next.getIsBusy() && groups.hasSibling(parts.group())) {
        readSlice();
      }
    }
  }

  private void beginPass() {
    Arrays.fill(bytesByShare, 0);
    nextKey = FIRST_KEY;
    reading = null;
    dueNanos = parts.loop().nanoTime() + REST_NANOS;
  }

  private void readSlice() {
    var slice = new Slice();
    byte[] from = nextKey;
    Snapshot snapshot = parts.table().snapshot();
    reading = slice;
    parts.loop().after(REST_NANOS, snapshot::close);
    parts
        .table()
        .readAside(
            () -> {
              try (snapshot) {
                if (snapshot.scanSlice(from, END_KEY, slice::add, cut -> slice.nextKey = cut)) {
                  parts.loop().execute(() -> count(slice));
                }
              }
            });
  }

  private void count(Slice slice) {
    if (!slice.equals(reading)) {
      return;
    }
    reading = null;
    Arrays.setAll(bytesByShare, share -> bytesByShare[share] + slice.bytesByShare[share]);
    nextKey = slice.nextKey;
    dueNanos = parts.loop().nanoTime() + (sizes == null ? 0 : SLOW_PACE_NANOS);
    if (nextKey == null) {
      sizes = summary();
      beginPass();
    }
  }

  /** The rows of a share that is gone may still await their removal, and do not count. */
  private ShareSizes summary() {
    BitSet kept = ShareTables.kept(shares.table());
    long total = kept.stream().mapToLong(share -> bytesByShare[share]).sum();
    ShareSizes.Builder summary = ShareSizes.newBuilder().setTotalBytes(total);
    kept.stream()
        .filter(share -> bytesByShare[share] * Shares.COUNT > LARGE_FACTOR * total)
        .boxed()
        .sorted(Comparator.comparingLong(share -> -bytesByShare[share]))
        .limit(MOST_LARGE)
        .forEach(share -> summary.addLargeBuilder().setShare(share).setBytes(bytesByShare[share]));
    return summary.build();
  }
}
