package io.tenure.store.shard.leases;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.wire.Command;
import io.tenure.wire.TenancyRecord;
import io.tenure.wire.Timeouts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * One replica's count of how long each tenancy has gone without renewal.
 *
 * <p>The count starts when this replica had the renewal in its log, or started, which is after the
 * host sent it. So a replica always believes in a tenancy for longer than its host does. Followers
 * count too, so that a new leader need not wait out a whole tenancy again. It would if it counted
 * from applying: a busy host's last renewals are applied only after the election.
 *
 * <p>No host can renew during an election, so a new leader gives living hosts a period of grace. It
 * knows which those are, because a host that gets no answers keeps asking every replica who leads.
 * The hosts that were lost together with the last leader get none, and their objects need not wait.
 * Nor do those that say that they hear none of the answers.
 */
public final class Expiry {
  private static final long PROPOSE_AGAIN_NANOS = MILLISECONDS.toNanos(500);
  private static final long STEADY_AFTER_NANOS = SECONDS.toNanos(3);
  private static final long STEADY_GAP_NANOS = SECONDS.toNanos(1);

  /** Enough to read the renewals that came while this replica stood still. */
  private static final long LEAST_GRACE_NANOS = MILLISECONDS.toNanos(200);

  private static final class Count {
    long batch;
    long renewedNanos;
    long steadySinceNanos;
    long endProposedNanos;
    long heardNanos;
    long graceEndsNanos;

    /** For how long this replica has stood still since it last heard the host. */
    long deafNanos;

    void heard(long nanos) {
      heardNanos = nanos;
      deafNanos = 0;
    }
  }

  private final Map<Long, Count> counts = new HashMap<>();

  /** Notes renewals. To be called at the start, and after every entry. */
  public void observe(Collection<TenancyRecord> alive, long arrivedNanos) {
    for (TenancyRecord tenancy : alive) {
      Count count = counts.get(tenancy.getId());
      if (count == null) {
        count = new Count();
        count.graceEndsNanos = arrivedNanos;
        count.steadySinceNanos = arrivedNanos;
        count.heardNanos = arrivedNanos;
        count.endProposedNanos = arrivedNanos - PROPOSE_AGAIN_NANOS;
        counts.put(tenancy.getId(), count);
      } else if (count.batch == tenancy.getLastBatch()) {
        continue;
      } else if (arrivedNanos - count.renewedNanos > STEADY_GAP_NANOS) {
        count.steadySinceNanos = arrivedNanos;
      }
      count.batch = tenancy.getLastBatch();
      count.renewedNanos = arrivedNanos;
      // A renewal that is applied only after an election is older than what was heard during it.
      if (arrivedNanos - count.heardNanos > 0) {
        count.heard(arrivedNanos);
      }
    }
    if (counts.size() > alive.size()) {
      counts.keySet().retainAll(alive.stream().map(TenancyRecord::getId).toList());
    }
  }

  /** The host is alive, though it may be unable to renew. */
  public void heardFrom(String host, Collection<TenancyRecord> alive, long nowNanos) {
    alive.stream()
        .filter(tenancy -> tenancy.getHost().equals(host))
        .forEach(tenancy -> counts.get(tenancy.getId()).heard(nowNanos));
  }

  /** Time for each host that has been heard lately to find this leader, and renew. */
  public void startGraceForLiving(Collection<TenancyRecord> alive, long nowNanos) {
    startGrace(
        alive.stream()
            .filter(it -> nowNanos - counts.get(it.getId()).heardNanos < graceNanosOf(it))
            .toList(),
        nowNanos);
  }

  /**
   * This replica has not run for so long, and renewals may be waiting to be read. A host gets no
   * further grace once the replica has listened for a whole tenancy in vain, or else pauses that
   * repeat would keep a dead host's objects for ever.
   */
  public void stoodStill(Collection<TenancyRecord> alive, long stillNanos, long nowNanos) {
    List<TenancyRecord> mayLive = new ArrayList<>();
    for (TenancyRecord tenancy : alive) {
      Count count = counts.get(tenancy.getId());
      long silentNanos = nowNanos - count.heardNanos;
      count.deafNanos = Math.min(silentNanos, count.deafNanos + stillNanos);
      if (silentNanos - count.deafNanos < timeoutsOf(tenancy).tenancyNanos()) {
        mayLive.add(tenancy);
      }
    }
    startGrace(mayLive, nowNanos);
  }

  void startGrace(Collection<TenancyRecord> tenancies, long nowNanos) {
    for (TenancyRecord tenancy : tenancies) {
      Count count = counts.get(tenancy.getId());
      long nanos = graceNanosOf(tenancy);
      if (livesOnItsLength(tenancy, nowNanos)) {
        long restNanos = timeoutsOf(tenancy).tenancyNanos() - (nowNanos - count.renewedNanos);
        nanos = Math.min(nanos, Math.max(0, restNanos) + LEAST_GRACE_NANOS);
      }
      count.graceEndsNanos = nowNanos + Math.max(nanos, count.graceEndsNanos - nowNanos);
    }
  }

  /** Its host has been silent for so long that only a lengthened tenancy could still be running. */
  private boolean livesOnItsLength(TenancyRecord tenancy, long nowNanos) {
    long silentNanos = nowNanos - counts.get(tenancy.getId()).heardNanos;
    return Math.min(silentNanos, timeoutsOf(tenancy).tenancyNanos())
        > Timeouts.LONGEST_SETTING.toNanos();
  }

  /** A tenancy that was lengthened for slow commits already keeps a failover waiting. */
  private static long graceNanosOf(TenancyRecord tenancy) {
    long nanos = Math.min(timeoutsOf(tenancy).tenancyNanos(), Timeouts.LONGEST_SETTING.toNanos());
    return new Timeouts(nanos).electionNanos();
  }

  private static Timeouts timeoutsOf(TenancyRecord tenancy) {
    return Timeouts.ofMillis(tenancy.getTerms().getLengthMillis());
  }

  /** The tenancies whose end the leader should propose now. */
  public List<Command.End> overdue(Collection<TenancyRecord> alive, long nowNanos) {
    List<Command.End> ends = new ArrayList<>();
    for (TenancyRecord tenancy : alive) {
      Count count = counts.get(tenancy.getId());
      if (leftNanos(tenancy, nowNanos) <= 0
          && nowNanos - count.endProposedNanos >= PROPOSE_AGAIN_NANOS) {
        count.endProposedNanos = nowNanos;
        ends.add(
            Command.End.newBuilder().setTenancy(tenancy.getId()).setLastBatch(count.batch).build());
      }
    }
    return ends;
  }

  /** How long until the next tenancy is overdue, if one is yet to be. */
  public OptionalLong nanosUntilNext(Collection<TenancyRecord> alive, long nowNanos) {
    return alive.stream()
        .mapToLong(tenancy -> leftNanos(tenancy, nowNanos))
        .filter(nanos -> nanos > 0)
        .min();
  }

  private long leftNanos(TenancyRecord tenancy, long nowNanos) {
    Count count = counts.get(tenancy.getId());
    long quietNanos = nowNanos - count.renewedNanos;
    return Math.max(
        timeoutsOf(tenancy).tenancyNanos() - quietNanos, count.graceEndsNanos - nowNanos);
  }

  /** It has to prove itself steady all over again. */
  public void unsettle(long tenancy, long nowNanos) {
    Count count = counts.get(tenancy);
    if (count != null) {
      count.steadySinceNanos = nowNanos;
    }
  }

  public boolean isSteady(TenancyRecord tenancy, long nowNanos) {
    Count count = counts.get(tenancy.getId());
    return nowNanos - count.renewedNanos < STEADY_GAP_NANOS
        && count.renewedNanos - count.steadySinceNanos > STEADY_AFTER_NANOS;
  }
}
