package io.tenure.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.raft.CatchUp;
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

  /** A change of leader starts a download afresh, so a second or third one may yet succeed. */
  private static final int MOST_DOWNLOADS = 3;

  /** Under heavy load, a follower is often a little behind for a moment. */
  private static final Duration HARMLESS_LAG = Duration.ofSeconds(5);

  private static final String VOUCH = "./tenure vouch";

  /** One unbroken stretch of time in which a replica has been in trouble. */
  private static final class Episode {
    final long beganNanos;
    long progressedNanos;
    long hadLeaderNanos;
    long highestIndex;
    int downloads;

    /** Of the download that is under way, or else the largest number. */
    long fetchedBytes = Long.MAX_VALUE;

    Episode(ReplicaStatus replica, long nowNanos) {
      beganNanos = nowNanos;
      progressedNanos = nowNanos;
      hadLeaderNanos = nowNanos;
      highestIndex = replica.appliedIndex();
    }

    void observe(ReplicaStatus replica, long nowNanos) {
      // A replica that fails, and applies the same entries again and again, makes no progress.
      if (replica.appliedIndex() > highestIndex) {
        highestIndex = replica.appliedIndex();
        progressedNanos = nowNanos;
      }
      if (!replica.leader().isEmpty()) {
        hadLeaderNanos = nowNanos;
      }
      replica.catchUp().ifPresent(catchUp -> observe(catchUp, nowNanos));
    }

    private void observe(CatchUp catchUp, long nowNanos) {
      progressedNanos = nowNanos - catchUp.idleFor().toNanos();
      boolean isFetching = catchUp.stage() == CatchUp.Stage.FETCHING_CHECKPOINT;
      if (isFetching && catchUp.done() < fetchedBytes) {
        downloads++;
      }
      fetchedBytes = isFetching ? catchUp.done() : Long.MAX_VALUE;
    }

    /** It stands still, or it is busy and gets nowhere. */
    boolean isStuck(long nowNanos) {
      return nowNanos - progressedNanos >= STUCK_AFTER.toNanos() || downloads > MOST_DOWNLOADS;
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
      if (isInTrouble(replica)) {
        Episode episode = episodes.getOrDefault(replica.group(), new Episode(replica, nowNanos));
        episode.observe(replica, nowNanos);
        ongoing.put(replica.group(), episode);
        troubles.add(describe(replica, episode, nowNanos));
      }
    }
    episodes = ongoing;
    return troubles;
  }

  private boolean isInTrouble(ReplicaStatus replica) {
    boolean isBehind =
        replica.catchUp().stream()
            .anyMatch(
                catchUp ->
                    catchUp.stage() != CatchUp.Stage.APPLYING_LOG
                        || catchUp.behindFor().compareTo(HARMLESS_LAG) >= 0
                        || episodes.containsKey(replica.group()));
    return isBehind || isWaiting(replica) || replica.leader().isEmpty();
  }

  private static boolean isWaiting(ReplicaStatus replica) {
    return !replica.admitted() || !replica.waitingFor().isEmpty();
  }

  private static boolean lacksOnlyLeader(ReplicaStatus replica) {
    return replica.leader().isEmpty() && !isWaiting(replica);
  }

  private ReplicaTrouble describe(ReplicaStatus replica, Episode episode, long nowNanos) {
    boolean isStuck = episode.isStuck(nowNanos);
    return ReplicaTrouble.newBuilder()
        .setGroup(replica.group())
        .setMillis(NANOSECONDS.toMillis(nowNanos - episode.beganNanos))
        .setLeaderlessMillis(NANOSECONDS.toMillis(nowNanos - episode.hadLeaderNanos))
        .setLacksOnlyLeader(lacksOnlyLeader(replica))
        .setStuck(isStuck)
        .setIsFailing(replica.isFailing())
        .setDetail(detail(replica, isStuck))
        .build();
  }

  private String detail(ReplicaStatus replica, boolean isStuck) {
    if (lacksOnlyLeader(replica)) {
      return "It knows of no leader. Check that its peers run, and that it can reach them.";
    }
    String progress = replica.catchUp().map(CatchUp::describe).orElse("");
    String what = (replica.waitingFor() + " " + progress).strip();
    if (what.contains(VOUCH)) {
      return what.replace(VOUCH, VOUCH + " --node " + url);
    }
    boolean saysWhatToDo = what.contains("vouch");
    return isStuck && !saysWhatToDo
        ? what + " It is getting nowhere. Check this node's log, its disk and its links."
        : what;
  }
}
