package io.tenure.wire;

import java.time.Duration;

/**
 * How soon each kind of failure is noticed. All follow from one setting and from the round trips
 * between regions, which every node finds in the cluster map. Nodes whose maps differ may disagree
 * for a moment. That is harmless, because a tenancy's length is fixed in the log when it opens, and
 * nothing else here bears on safety.
 *
 * @param tenancyNanos how long a shard waits for a host's next renewal
 */
public record Timeouts(long tenancyNanos) {
  public static final Duration DEFAULT_SETTING = Duration.ofMillis(1500);
  public static final Duration SHORTEST_SETTING = Duration.ofMillis(500);

  /** A failover can take three tenancies, and has to be over within ten seconds. */
  public static final Duration LONGEST_SETTING = Duration.ofSeconds(3);

  public static final Timeouts DEFAULT = new Timeouts(DEFAULT_SETTING.toNanos());

  /**
   * A renewal from a far host takes two round trips to commit, and the next is sent within a fifth
   * of the tenancy. With eight, a third of the tenancy is still left for pauses and queues.
   */
  private static final int ROUND_TRIPS_PER_TENANCY = 8;

  /** A failover has to wait for the tenancy to end, and still take less than 10 s. */
  private static final long LONGEST_STRETCHED_NANOS = Duration.ofSeconds(8).toNanos();

  public static Timeouts ofMillis(long tenancyMillis) {
    return new Timeouts(Duration.ofMillis(tenancyMillis).toNanos());
  }

  public static Timeouts of(ClusterMapOrBuilder map) {
    long settingMillis =
        map.getFailureTimeoutMillis() == 0
            ? DEFAULT_SETTING.toMillis()
            : map.getFailureTimeoutMillis();
    long roundTripMillis =
        map.getDistancesList().stream()
            .filter(it -> !it.getIsUnverified())
            .mapToLong(Distance::getRoundTripMillis)
            .max()
            .orElse(0);
    long millis =
        Math.clamp(
            ROUND_TRIPS_PER_TENANCY * roundTripMillis, settingMillis, LONGEST_SETTING.toMillis());
    return ofMillis(millis);
  }

  /**
   * The time-outs for a tenancy at a shard whose commits take this long. A renewal is a commit, so
   * a tenancy that is no longer than one has always run out by the time that its host hears of it.
   */
  public Timeouts stretchedFor(long commitNanos) {
    long nanos = tenancyNanos;
    while (nanos < 2 * commitNanos && nanos < LONGEST_STRETCHED_NANOS) {
      nanos = Math.min(2 * nanos, LONGEST_STRETCHED_NANOS);
    }
    return new Timeouts(nanos);
  }

  /** An idle host renews this often. A busy one renews with every batch. */
  public long renewalNanos() {
    return tenancyNanos / 5;
  }

  /**
   * How long a host lets its batches take when the way to the shard is full. That is more than the
   * two round trips which one may need, and twice as much still renews the tenancy in time.
   */
  public long commitNanos() {
    return tenancyNanos * 4 / 15;
  }

  /**
   * Followers stand for election after so much silence. An election takes four round trips more, so
   * a lost region's shards have leaders at about the time that its tenancies can be ended.
   */
  public long electionNanos() {
    return tenancyNanos * 2 / 3;
  }

  /**
   * A host that has had no answer from a shard for this long is not just waiting for an election.
   */
  public long shardUnreachableNanos() {
    return 2 * electionNanos();
  }

  /** A leader that hears from no quorum has stepped down, and says so, within this time. */
  public long leaderWithoutQuorumNanos() {
    return 3 * electionNanos() + Duration.ofMillis(500).toNanos();
  }

  /** An edge pings a host that owes it an answer, and has been quiet for this long. */
  public long quietNanos() {
    return tenancyNanos * 4 / 15;
  }

  /**
   * With {@link #quietNanos} this is well within a tenancy, so by the time that a dead host's
   * tenancy ends, edges no longer choose that host.
   */
  public long pingNanos() {
    return tenancyNanos * 13 / 30;
  }
}
