package io.tenure.store.shard.transfers;

import io.tenure.group.Machine;
import io.tenure.kv.Snapshot;
import io.tenure.kv.Table;
import io.tenure.store.shard.ledger.ShardShares;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.wire.ObjectUse;
import io.tenure.wire.ShareReport;
import io.tenure.wire.ShareSizes;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Shares;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Measures how many bytes a shard has in each share, and keeps the report that its leader sends to
 * the coordinator. It reads the table a slice at a time, so its cost has a fixed rate however large
 * the table is. The results of idempotency keys are left out, since they soon expire.
 */
public final class ShareSurvey implements ShareReporter {
  private static final int SLICE_ROWS = 32_768;
  private static final int SLICE_BYTES = 8 << 20;

  /** Unless a survey is urgent, its slices are so many times smaller. */
  private static final int LEISURE = 16;

  /** The table may drop a read, which is then made again. */
  private static final long READ_AGAIN_NANOS = Duration.ofSeconds(8).toNanos();

  /**
   * A pass reads one snapshot, so that a shard which is slow to read does not seem to have grown
   * more than the others. But a snapshot keeps dead rows, and a table that takes longer than this
   * is too large to grow by much meanwhile.
   */
  private static final long SNAPSHOT_NANOS = Duration.ofMinutes(2).toNanos();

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

    private final int divisor;
    private int rows;
    private long bytes;

    Slice(int divisor) {
      this.divisor = divisor;
    }

    boolean add(byte[] key, byte[] value) {
      if (RowKey.of(key) instanceof RowKey.Owned owned) {
        bytesByShare[Shares.of(owned.object())] += key.length + value.length;
      }
      bytes += key.length + value.length;
      if (++rows == SLICE_ROWS / divisor || bytes >= SLICE_BYTES / divisor) {
        nextKey = Table.keyAfter(key);
      }
      return nextKey == null;
    }
  }

  private final Machine.Parts parts;
  private final ShardShares shares;
  private final LargeObjects largeObjects;
  private final long[] bytesByShare = new long[Shares.COUNT];

  /** Null unless a pass is under way. */
  private byte[] nextKey;

  /** Null unless that pass has begun to read. */
  private Snapshot snapshot;

  private long snapshotNanos;
  private long dueNanos;
  private long revision;
  private long survey;
  private boolean isUrgent;

  /** The read whose result is awaited, or null. */
  private Slice reading;

  /** Null until a pass has ended at this revision. */
  private ShareSizes sizes;

  private volatile Optional<ShareReport> report = Optional.empty();

  public ShareSurvey(Machine.Parts parts, ShardShares shares) {
    this.parts = parts;
    this.shares = shares;
    this.largeObjects = new LargeObjects(parts.table());
  }

  @Override
  public List<ObjectUse> largestObjects() {
    return report.isPresent() ? largeObjects.largest() : List.of();
  }

  @Override
  public Optional<ShareReport> report() {
    return report;
  }

  @Override
  public void measure(long wanted, boolean urgently) {
    parts.loop().execute(() -> beginUnlessBegun(wanted, urgently));
  }

  private void beginUnlessBegun(long wanted, boolean urgently) {
    isUrgent = urgently;
    if (wanted != survey) {
      forget();
      Arrays.fill(bytesByShare, 0);
      survey = wanted;
      revision = shares.table().getRevision();
      nextKey = FIRST_KEY;
      dueNanos = parts.loop().nanoTime();
    }
  }

  /** The coordinator asks again if it still wants the sizes. */
  private void forget() {
    survey = 0;
    sizes = null;
    nextKey = null;
    reading = null;
    dropSnapshot();
  }

  private void dropSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }

  public void leaderChanged() {
    report = Optional.empty();
    forget();
  }

  /** To be called only while this replica leads. */
  public void tick(boolean holdsSnapshot) {
    largeObjects.tick(parts.loop().nanoTime());
    ShareReport.Builder next = shares.report().setHoldsSnapshot(holdsSnapshot);
    if (next.getRevision() != revision) {
      forget();
    }
    report = Optional.of((sizes == null ? next : next.setSizes(sizes)).build());
    if (nextKey != null && parts.loop().nanoTime() - dueNanos >= 0) {
      dueNanos = parts.loop().nanoTime() + READ_AGAIN_NANOS;
      readSlice();
    }
  }

  private void readSlice() {
    var slice = new Slice(isUrgent ? 1 : LEISURE);
    byte[] from = nextKey;
    if (snapshot == null || parts.loop().nanoTime() - snapshotNanos > SNAPSHOT_NANOS) {
      dropSnapshot();
      snapshot = parts.table().snapshot();
      snapshotNanos = parts.loop().nanoTime();
    }
    Snapshot source = snapshot;
    reading = slice;
    parts
        .table()
        .readAside(
            () -> {
              if (source.scanSlice(from, END_KEY, slice::add, cut -> slice.nextKey = cut)) {
                parts.loop().execute(() -> count(slice));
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
    dueNanos = parts.loop().nanoTime();
    if (nextKey == null) {
      sizes = summary();
      dropSnapshot();
    }
  }

  /** The rows of a share that is gone may still await their removal, and do not count. */
  private ShareSizes summary() {
    BitSet kept = ShareTables.kept(shares.table());
    long total = kept.stream().mapToLong(share -> bytesByShare[share]).sum();
    long used = kept.stream().filter(share -> bytesByShare[share] > 0).count();
    long threshold = used <= MOST_LARGE ? 0 : LARGE_FACTOR * total / used;
    ShareSizes.Builder summary = ShareSizes.newBuilder().setSurvey(survey).setTotalBytes(total);
    kept.stream()
        .filter(share -> bytesByShare[share] > threshold)
        .boxed()
        .sorted(Comparator.comparingLong(share -> -bytesByShare[share]))
        .limit(MOST_LARGE)
        .forEach(share -> summary.addLargeBuilder().setShare(share).setBytes(bytesByShare[share]));
    return summary.build();
  }
}
