package io.tenure.edge.routing;

import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.wire.Question;
import io.tenure.wire.Roster;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Which tenancies have ended. One answer from a shard voids the hints for all of a dead host's
 * objects, so that they need not be discovered one by one. Asked for only when something is amiss.
 */
public final class Rosters {
  /** A failover does not wait for this: a shard tells recent askers when a tenancy ends. */
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final class Known {
    Roster roster = Roster.getDefaultInstance();
    final Set<Long> orphans = new HashSet<>();
    boolean asking;
    long askedNanos;
    long heardNanos;

    /** After its last outage, its hosts had until then to get through to it again. */
    long recoveredNanos;
  }

  private final Context context;
  private final GroupClient groupClient;
  private final Runnable onNews;
  private final Map<Integer, Known> byShard = new HashMap<>();

  private int version;

  public Rosters(Context context, GroupClient groupClient, Runnable onNews) {
    this.context = context;
    this.groupClient = groupClient;
    this.onNews = onNews;
  }

  /** It changes whenever a tenancy may have been found to be ended or orphaned. */
  int version() {
    return version;
  }

  public boolean hasEnded(Hint hint) {
    Known known = byShard.get(hint.shard());
    return known != null && hint.tenancy() != 0 && hasEnded(known.roster, hint.tenancy());
  }

  private static boolean hasEnded(Roster roster, long tenancy) {
    return tenancy <= roster.getLastTenancy() && !roster.getAliveList().contains(tenancy);
  }

  /** The tenancy's host has restarted, so its objects can only wait for it to end. */
  void markOrphaned(Hint hint) {
    if (knownOf(hint.shard()).orphans.add(hint.tenancy())) {
      version++;
    }
  }

  boolean isOrphaned(Hint hint) {
    Known known = byShard.get(hint.shard());
    return known != null && known.orphans.contains(hint.tenancy());
  }

  /** Whether a leader of the shard has lately sent a roster. This also asks for the next one. */
  boolean isLed(int shard) {
    check(shard);
    return context.nanoTime() - knownOf(shard).heardNanos < INTERVAL_NANOS;
  }

  /** Whether the shard had been silent for long, and has only just answered again. */
  boolean isRecovering(int shard) {
    Known known = byShard.get(shard);
    return known != null && context.nanoTime() - known.recoveredNanos < 0;
  }

  public void check(int shard) {
    if (shard == 0) {
      return;
    }
    Known known = knownOf(shard);
    if (!known.asking && context.nanoTime() - known.askedNanos >= INTERVAL_NANOS) {
      known.asking = true;
      known.askedNanos = context.nanoTime();
      Question.Builder question =
          Question.newBuilder()
              .setRoster(Question.Plain.getDefaultInstance())
              .setMinIndex(known.roster.getIndex());
      groupClient.ask(
          shard,
          question,
          () -> true,
          answer -> {
            noteEndOfSilence(known);
            known.asking = false;
            update(shard, answer.getRoster());
          });
    }
  }

  public void update(int shard, Roster roster) {
    Known known = knownOf(shard);
    noteEndOfSilence(known);
    if (roster.getIndex() < known.roster.getIndex()) {
      return;
    }
    boolean isNews =
        roster.getLastTenancy() != known.roster.getLastTenancy()
            || !roster.getAliveList().equals(known.roster.getAliveList());
    known.roster = roster;
    known.heardNanos = context.nanoTime();
    known.orphans.removeIf(tenancy -> hasEnded(roster, tenancy));
    if (isNews) {
      version++;
      onNews.run();
    }
  }

  private void noteEndOfSilence(Known known) {
    long nowNanos = context.nanoTime();
    long outageNanos = context.layout().timeouts().shardUnreachableNanos();
    if (known.asking && nowNanos - Math.max(known.askedNanos, known.heardNanos) > outageNanos) {
      known.recoveredNanos = nowNanos + outageNanos;
    }
  }

  private Known knownOf(int shard) {
    return byShard.computeIfAbsent(
        shard,
        _ -> {
          var known = new Known();
          known.askedNanos = context.nanoTime() - INTERVAL_NANOS;
          known.heardNanos = known.askedNanos;
          known.recoveredNanos = known.askedNanos;
          return known;
        });
  }
}
