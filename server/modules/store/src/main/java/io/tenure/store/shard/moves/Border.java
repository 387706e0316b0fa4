package io.tenure.store.shard.moves;

import io.tenure.store.shard.leading.GroupLocator;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectNames;

/**
 * Says which objects a shard may take, by their names. An object gets into a shard in two ways: by
 * a first claim, or by a move. The leader asks here before it logs either.
 *
 * <p>A <em>stranger</em> is an object that belongs to another jurisdiction than the shard, or to
 * none while the shard has one. A stranger that was never written gets no lease. It is moved while
 * it is still empty, so it does not matter which shard an edge, the directory or a generated name
 * has chosen. One that was written before its jurisdiction was declared serves on until the {@code
 * Gathering} has moved it.
 */
public final class Border {
  private final int shard;
  private final Ledger ledger;
  private final GroupLocator groups;

  public Border(int shard, Ledger ledger, GroupLocator groups) {
    this.shard = shard;
    this.ledger = ledger;
    this.groups = groups;
  }

  public boolean exists() {
    return groups.map().getJurisdictionsCount() > 0
        || ledger.purges.state().getClosedPrefixesCount() > 0;
  }

  public boolean isStranger(String object) {
    return exists()
        && (!belongsIn(shard, object)
            || ledger.purges.state().getClosedPrefixesList().stream()
                .anyMatch(prefix -> ObjectNames.hasPrefix(object, prefix)));
  }

  boolean belongsIn(int anyShard, String object) {
    return groups.jurisdictionOfShard(anyShard).equals(groups.jurisdictionOf(object));
  }

  /**
   * Whether a lease on this name could let a stranger begin here. A freeze does not prevent that,
   * since the move's abort may be on its way through the log ahead of the claim.
   */
  public boolean barsClaim(String object) {
    if (!isStranger(object)) {
      return false;
    }
    Lease lease = ledger.lease(object);
    return lease.getSequence() == 0 && lease.getMovedTo() == 0;
  }

  boolean barsArrival(String object) {
    return isStranger(object) || awaitsPurge(object);
  }

  /**
   * A move during a purge could bring results into a shard that has already looked for them. Nor
   * may one begin, since the purge waits for it to be given up.
   */
  boolean awaitsPurge(String object) {
    return groups.map().getPurgesList().stream()
        .filter(purge -> purge.getRound() > groups.map().getEndedPurgeRound())
        .anyMatch(purge -> purge.getObjectsList().contains(object));
  }
}
