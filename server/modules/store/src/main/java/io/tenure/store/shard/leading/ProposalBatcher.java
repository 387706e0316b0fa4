package io.tenure.store.shard.leading;

import io.tenure.group.Leadership;
import io.tenure.group.Log;
import io.tenure.loop.Beat;
import io.tenure.loop.Loop;
import io.tenure.wire.Batch;
import io.tenure.wire.Command;
import io.tenure.wire.HistoryStamp;
import io.tenure.wire.ShardEntry;
import io.tenure.wire.TrialLease;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Gathers a leader's commands into log entries. It knows which batches are on their way through the
 * log, so that a slow log is not made slower by resends, or by batches that could only be refused.
 */
public final class ProposalBatcher {
  public enum Offer {
    LOGGED,
    /** That copy may lack claims which were put off at the time. */
    LOGGED_BEFORE,
    /** A batch before this one is missing, and the host should send them again. */
    FOLLOWS_GAP
  }

  private static final int ENTRY_BYTES = 1 << 20;
  private static final int MOST_BARRIERS = 100_000;

  private record Logged(long batch, long entry) {}

  private record Barrier(long entry, Runnable then) {}

  private final Log log;
  private final Loop loop;
  private final Leadership leadership;
  private final EntryPace entryPace;
  private final ShardEntry.Builder next = ShardEntry.newBuilder().setNumber(1);
  private final Map<Long, Logged> latestByTenancy = new HashMap<>();

  /** It outlasts a gap and a change of leader, since a copy from before may yet be applied. */
  private final Map<Long, Long> highestByTenancy = new HashMap<>();

  private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();
  private CommitLatency latency = new CommitLatency();
  private int nextBytes;

  /** Gives null unless the shard keeps its history. */
  public Supplier<HistoryStamp> stamps = () -> null;

  public ProposalBatcher(Log log, Loop loop, Leadership leadership) {
    this.log = log;
    this.loop = loop;
    this.leadership = leadership;
    this.entryPace = new EntryPace(loop, this::propose);
  }

  /** The number of the only batch of this tenancy that {@link #offer} would log. */
  public long nextOf(long tenancy, long lastApplied) {
    return Math.max(lastApplied, lastLogged(tenancy)) + 1;
  }

  public Offer offer(Command.Builder command, int operations, long lastApplied) {
    Batch batch = command.getBatch();
    long expected = nextOf(batch.getTenancy(), lastApplied);
    if (batch.getNumber() == expected) {
      latestByTenancy.put(batch.getTenancy(), new Logged(expected, next.getNumber()));
      entryPace.logged(batch.getTenancy(), leadership.isOn(command.getHost()), operations);
      add(command);
      boolean isFirstCopy = highestByTenancy.getOrDefault(batch.getTenancy(), 0L) < expected;
      highestByTenancy.merge(batch.getTenancy(), expected, Math::max);
      return isFirstCopy ? Offer.LOGGED : Offer.LOGGED_BEFORE;
    }
    // Once any later entry is applied, even an empty one, we know whether the first was dropped.
    entryPace.request();
    return batch.getNumber() < expected ? Offer.LOGGED_BEFORE : Offer.FOLLOWS_GAP;
  }

  public void add(Command.Builder builder) {
    Command command = builder.build();
    next.addCommands(command);
    nextBytes += command.getSerializedSize();
    if (nextBytes >= ENTRY_BYTES) {
      propose();
    } else {
      entryPace.request();
    }
  }

  public void add(TrialLease lease) {
    next.addTrialLeases(lease);
    entryPace.request();
  }

  /**
   * Runs the task once an entry that is proposed after this call has been applied, which proves
   * that this replica still led. The task is dropped if leadership ends first, or if too many wait.
   */
  public void afterNextEntry(Runnable task) {
    if (barriers.size() == MOST_BARRIERS) {
      barriers.remove();
    }
    barriers.add(new Barrier(next.getNumber(), task));
    entryPace.request();
  }

  /** Whatever was proposed before this entry has been applied by now, or never will be. */
  public void applied(ShardEntry entry) {
    if (entry.getTerm() == leadership.term()) {
      latency.applied(entry.getNumber(), loop.nanoTime());
      entryPace.applied(latency.latestNanos(), (int) (next.getNumber() - 1 - entry.getNumber()));
      latestByTenancy.values().removeIf(logged -> logged.entry() <= entry.getNumber());
      while (!barriers.isEmpty() && barriers.element().entry() <= entry.getNumber()) {
        barriers.remove().then().run();
      }
    }
  }

  public Beat beat() {
    return entryPace.beat();
  }

  /** See {@link CommitLatency}. */
  public long commitNanos() {
    return latency.sustainedNanos(loop.nanoTime());
  }

  /** The tenancy's last batch that is on its way through the log, or 0 if none is. */
  public long lastLogged(long tenancy) {
    Logged latest = latestByTenancy.get(tenancy);
    return latest == null ? 0 : latest.batch();
  }

  /** The tenancy's batches that are still in the log will all be refused. */
  public void forget(long tenancy) {
    latestByTenancy.remove(tenancy);
  }

  public void tenanciesEnded(LongPredicate hasEnded) {
    highestByTenancy.keySet().removeIf(hasEnded::test);
  }

  public void leaderChanged() {
    latestByTenancy.clear();
    barriers.clear();
    latency = new CommitLatency();
    entryPace.leaderChanged();
    // What was decided in one term must not be proposed in another.
    next.clearCommands().clearTrialLeases();
    nextBytes = 0;
  }

  private void propose() {
    long nowNanos = loop.nanoTime();
    entryPace.proposed(nowNanos);
    latency.proposed(next.getNumber(), nowNanos);
    HistoryStamp stamp = stamps.get();
    if (stamp != null) {
      next.setHistory(stamp);
    }
    log.propose(next.setTerm(leadership.term()).build());
    next.clearCommands().clearTrialLeases().clearHistory().setNumber(next.getNumber() + 1);
    nextBytes = 0;
  }
}
