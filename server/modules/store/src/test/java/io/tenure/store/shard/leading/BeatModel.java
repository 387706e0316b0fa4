package io.tenure.store.shard.leading;

import io.tenure.group.Leadership;
import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.loop.Beat;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Batch;
import io.tenure.wire.Command;
import io.tenure.wire.ShardEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A real {@link ProposalBatcher} in simulated time, between hosts that keep its beat and a follower
 * that makes one sync at a time. It adds up where writes wait.
 */
final class BeatModel {
  static final String LEADER = "leader";

  private static final long ROUND_TRIP_NANOS = 30_000_000;
  private static final long RENEWAL_NANOS = 300_000_000;

  /** Times are the mean for a write. */
  record Figures(
      double inBatchMillis,
      double forEntryMillis,
      double forSyncMillis,
      double entriesPerSecond,
      double syncsPerSecond) {}

  private record Work(int writes, long sinceNanos) {}

  final ManualLoop loop = new ManualLoop();
  private final SplittableRandom random = new SplittableRandom(1);
  private final ProposalBatcher batcher;
  private final long syncNanos;
  private final Map<Long, Work> unproposed = new HashMap<>();
  private final List<Runnable> unsynced = new ArrayList<>();
  private boolean isSyncing;
  private long tenancies;

  private long writes;
  private long inBatchNanos;
  private long forEntryNanos;
  private long forSyncNanos;
  private long entries;
  private long syncs;

  BeatModel(long syncNanos) {
    this.syncNanos = syncNanos;
    var leadership = new Leadership(new Machine.Parts(1, LEADER, null, null, loop, (_, _) -> {}));
    leadership.changed(LEADER, 1);
    batcher =
        new ProposalBatcher(
            entry -> proposed(Records.parseSharing(ShardEntry.parser(), entry)), loop, leadership);
  }

  /** Each batch takes {@code wayNanos} to arrive, and on average {@code jitterNanos} more. */
  BeatModel withHost(String host, int loops, int writesPerSecond, long wayNanos, long jitterNanos) {
    for (int i = 0; i < loops; i++) {
      new Sender(host, wayNanos, jitterNanos).keepWriting(1e9 * loops / writesPerSecond);
    }
    return this;
  }

  /** These only renew their tenancies. */
  BeatModel withStandbys(int hosts, int loops) {
    for (int host = 0; host < hosts; host++) {
      long phaseNanos = random.nextLong(RENEWAL_NANOS);
      for (int i = 0; i < loops; i++) {
        loop.after(phaseNanos, new Sender("standby-" + host, 0, 0)::keepRenewing);
      }
    }
    return this;
  }

  Figures run() {
    loop.runFor(1000);
    writes = inBatchNanos = forEntryNanos = forSyncNanos = entries = syncs = 0;
    loop.runFor(10_000);
    double scale = 1e6 * (double) writes;
    return new Figures(
        (double) inBatchNanos / scale,
        (double) forEntryNanos / scale,
        (double) forSyncNanos / scale,
        (double) entries / 10,
        (double) syncs / 10);
  }

  private void proposed(ShardEntry entry) {
    entries++;
    long proposedNanos = loop.nanoTime();
    long count = unproposed.values().stream().mapToLong(Work::writes).sum();
    unproposed.values().forEach(it -> forEntryNanos += it.writes * (proposedNanos - it.sinceNanos));
    unproposed.clear();
    unsynced.add(
        () -> {
          forSyncNanos += count * (loop.nanoTime() - proposedNanos);
          loop.after(syncNanos + ROUND_TRIP_NANOS, () -> batcher.applied(entry));
        });
    syncIfFree();
  }

  private void syncIfFree() {
    if (!isSyncing && !unsynced.isEmpty()) {
      isSyncing = true;
      syncs++;
      unsynced.forEach(Runnable::run);
      unsynced.clear();
      loop.after(
          syncNanos,
          () -> {
            isSyncing = false;
            syncIfFree();
          });
    }
  }

  private final class Sender {
    private final long tenancy = ++tenancies;
    private final String host;
    private final long wayNanos;
    private final long jitterNanos;
    private final List<Long> openSince = new ArrayList<>();
    private long restUntilNanos;
    private long arrivesNanos;
    private long batches;

    Sender(String host, long wayNanos, long jitterNanos) {
      this.host = host;
      this.wayNanos = wayNanos;
      this.jitterNanos = jitterNanos;
    }

    void keepWriting(double gapNanos) {
      loop.after(
          (long) (gapNanos * random.nextExponential()),
          () -> {
            if (openSince.isEmpty()) {
              loop.after(Math.max(0, restUntilNanos - loop.nanoTime()), this::seal);
            }
            openSince.add(loop.nanoTime());
            keepWriting(gapNanos);
          });
    }

    void keepRenewing() {
      seal();
      loop.after(RENEWAL_NANOS, this::keepRenewing);
    }

    private void seal() {
      long nowNanos = loop.nanoTime();
      Beat beat = batcher.beat();
      restUntilNanos = beat.isNone() ? nowNanos : beat.firstAfter(nowNanos);
      int count = openSince.size();
      writes += count;
      openSince.forEach(sinceNanos -> inBatchNanos += nowNanos - sinceNanos);
      openSince.clear();
      long tookNanos = wayNanos + (long) ((double) jitterNanos * random.nextExponential());
      arrivesNanos = Math.max(arrivesNanos, nowNanos + tookNanos);
      loop.after(arrivesNanos - nowNanos, () -> arrive(count));
    }

    private void arrive(int count) {
      unproposed.put(batches << 16 | tenancy, new Work(count, loop.nanoTime()));
      Batch.Builder batch = Batch.newBuilder().setTenancy(tenancy).setNumber(batches + 1);
      batcher.offer(Command.newBuilder().setHost(host).setBatch(batch), count, batches++);
    }
  }
}
