package io.tenure.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.raft.ReplicaStatus;
import io.tenure.wire.ReplicaTrouble;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns successive looks at a node's replicas into what an operator needs to know: which of them
 * could not stand in for a peer, since when, and whether waiting will help. It reads no clock.
 */
final class ReplicaHealth {
  /** Longer than any failover, and than a peer's restart. */
  static final Duration STUCK_AFTER = Duration.ofSeconds(15);

  private static final String VOUCH = "./tenure vouch";

  /** One unbroken stretch of time in which a replica has been in trouble. */
  private static final class Episode {
    final long beganNanos;
    long progressedNanos;
    long hadLeaderNanos;
    long highestIndex;

    Episode(ReplicaStatus replica, long nowNanos) {
      beganNanos = nowNanos;
      progressedNanos = nowNanos;
      hadLeaderNanos = nowNanos;
      highestIndex = replica.appliedIndex();
    }

    /** A replica that fails and applies the same entries again and again makes no progress. */
    void observe(ReplicaStatus replica, long nowNanos) {
      if (replica.appliedIndex() > highestIndex) {
        highestIndex = replica.appliedIndex();
        progressedNanos = nowNanos;
      }
      if (!replica.leader().isEmpty()) {
        hadLeaderNanos = nowNanos;
      }
    }
  }

  private final String url;
  private Map<Integer, Episode> episodes = Map.of();

  /** The URL is that of this node's HTTP port. */
  ReplicaHealth(String url) {
    this.url = url;
  }

  /** To be called about once a second, or more often. */
  synchronized List<ReplicaTrouble> observe(List<ReplicaStatus> replicas, long nowNanos) {
    Map<Integer, Episode> ongoing = new HashMap<>();
    List<ReplicaTrouble> troubles = new ArrayList<>();
    for (ReplicaStatus replica : replicas) {
      if (!lacksAtMostLeader(replica) || replica.leader().isEmpty()) {
        Episode episode = episodes.getOrDefault(replica.group(), new Episode(replica, nowNanos));
        episode.observe(replica, nowNanos);
        ongoing.put(replica.group(), episode);
        troubles.add(describe(replica, episode, nowNanos));
      }
    }
    episodes = ongoing;
    return troubles;
  }

  private static boolean lacksAtMostLeader(ReplicaStatus replica) {
    return replica.admitted() && replica.waitingFor().isEmpty();
  }

  private ReplicaTrouble describe(ReplicaStatus replica, Episode episode, long nowNanos) {
    boolean isStuck = nowNanos - episode.progressedNanos >= STUCK_AFTER.toNanos();
    return ReplicaTrouble.newBuilder()
        .setGroup(replica.group())
        .setMillis(NANOSECONDS.toMillis(nowNanos - episode.beganNanos))
        .setLeaderlessMillis(NANOSECONDS.toMillis(nowNanos - episode.hadLeaderNanos))
        .setLacksOnlyLeader(lacksAtMostLeader(replica))
        .setStuck(isStuck)
        .setDetail(detail(replica, isStuck))
        .build();
  }

  private String detail(ReplicaStatus replica, boolean isStuck) {
    if (lacksAtMostLeader(replica)) {
      return "It knows of no leader. Check that its peers run, and that it can reach them.";
    }
    String what = replica.waitingFor();
    if (what.contains(VOUCH)) {
      return what.replace(VOUCH, VOUCH + " --node " + url);
    }
    return isStuck
        ? what + " It is getting no further. Check this node's log, its disk and its links."
        : what;
  }
}
