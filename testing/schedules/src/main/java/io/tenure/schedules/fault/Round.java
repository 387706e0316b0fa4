package io.tenure.schedules.fault;

import java.util.Locale;

/** The ways in which a round arranges its faults. {@link Nemesis} plays them. */
public enum Round {
  /** Faults come and go at random, and overlap freely. */
  CROWDED,

  /**
   * Again and again, every voter of one group gets a fault of its own, and all these last until a
   * reversal. That strings together more faults of one group than chance ever would.
   */
  SIEGES,

  /**
   * One group's table grows large. One of its voters is then put out of action, and has the rest of
   * the round to recover, under handicaps but with no further fault.
   */
  RECOVERY,

  /** Again and again, two voters of one group forget at once: see {@link ForgetfulQuorums}. */
  AMNESIA,

  /** A group restarts with a log of over 100 MiB: see {@link LongLog}. Played only on request. */
  LONG_LOG,

  /**
   * Survivors restart, and are vouched for: see {@link VouchedRestarts}. Played only on request.
   */
  VOUCHING,

  /** The only quorum needs a checkpoint: see {@link LargeCheckpoint}. Played only on request. */
  LARGE_CHECKPOINT,

  /** Leaders crash beside a slow disk: see {@link SlowElections}. Played only on request. */
  SLOW_ELECTIONS,

  /**
   * A crowded round in which shares move between shards under clients' calls: see {@link
   * ShareTransfers}. Played only on request.
   */
  TRANSFERS,

  /** The only copy of some writes is at risk: see {@link LastCopies}. Played only on request. */
  LAST_COPY;

  /** The others tell a story of their own. */
  boolean drawsFromTheMix() {
    return this == CROWDED || this == SIEGES || this == RECOVERY || this == TRANSFERS;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
