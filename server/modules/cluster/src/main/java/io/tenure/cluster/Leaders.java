package io.tenure.cluster;

import io.tenure.wire.Address;
import io.tenure.wire.Leader;
import io.tenure.wire.WhoLeads;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The best guess at each group's leader. It is asked for only when a guess seems wrong. */
public final class Leaders {
  private static final long DOUBT_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long WATCH_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** After such a pause, a question that was lost before it says nothing about the present. */
  private static final long STOPPED_ASKING_NANOS = 3 * WATCH_INTERVAL_NANOS;

  /** A notice that a disk takes no writes is believed for as long as a call waits. */
  private static final long NOTICE_NANOS = Duration.ofSeconds(10).toNanos();

  private final Context context;
  private final Map<Integer, Long> couldNotSaveNanos = new HashMap<>();
  private final Map<Integer, Leader> known = new HashMap<>();
  private final Map<Integer, Long> doubtedNanos = new HashMap<>();
  private final Map<Address, Long> unansweredSinceNanos = new HashMap<>();

  Leaders(Context context) {
    this.context = context;
  }

  /** Empty only if the map does not have the group yet. */
  public Optional<String> guess(int group) {
    Leader leader = known.get(group);
    return leader != null ? Optional.of(leader.getNode()) : members(group).stream().findFirst();
  }

  /** Returns whether this is news: a leader of a later term than any heard of. */
  boolean learn(Leader leader) {
    if (leader.getCannotSave()) {
      couldNotSaveNanos.put(leader.getGroup(), context.nanoTime());
    }
    Leader previous = known.get(leader.getGroup());
    if (leader.getNode().isEmpty()
        || (previous != null && previous.getTerm() >= leader.getTerm())) {
      return false;
    }
    known.put(leader.getGroup(), leader);
    return true;
  }

  /** Returns whether this is the first word from the known leader that it is serving. */
  boolean learnThatItServes(Leader leader) {
    Leader previous = known.get(leader.getGroup());
    boolean isFirst =
        leader.getIsServing()
            && previous != null
            && !previous.getIsServing()
            && previous.getTerm() == leader.getTerm();
    if (isFirst) {
      known.put(leader.getGroup(), leader);
    }
    return isFirst;
  }

  /** Whether one of the group's replicas has lately said that its disk takes no writes. */
  public boolean hasDiskTrouble(int group) {
    Long saidNanos = couldNotSaveNanos.get(group);
    return saidNanos != null && context.nanoTime() - saidNanos < NOTICE_NANOS;
  }

  /** A host says so whenever a replica has told it who leads. */
  public void answeredBy(Address replica) {
    unansweredSinceNanos.remove(replica);
  }

  /** Asks every replica who leads. This is for a shard's own few hosts. */
  public void doubt(int group) {
    ask(group, DOUBT_INTERVAL_NANOS);
  }

  /** The same, for when the whole cluster may be asking. Replicas tell it of a change unasked. */
  void watch(int group) {
    ask(group, WATCH_INTERVAL_NANOS);
  }

  private void ask(int group, long intervalNanos) {
    long nowNanos = context.nanoTime();
    Long lastNanos = doubtedNanos.get(group);
    if (lastNanos == null || nowNanos - lastNanos >= intervalNanos) {
      doubtedNanos.put(group, nowNanos);
      boolean hadStopped = lastNanos == null || nowNanos - lastNanos > STOPPED_ASKING_NANOS;
      for (String member : members(group)) {
        Address replica = Address.replica(member, group);
        if (hadStopped || !unansweredSinceNanos.containsKey(replica)) {
          unansweredSinceNanos.put(replica, nowNanos);
        }
        long unansweredNanos = nowNanos - unansweredSinceNanos.get(replica);
        boolean isDeaf = unansweredNanos > context.layout().timeouts().electionNanos();
        context.outbox().send(replica, WhoLeads.newBuilder().setIsDeaf(isDeaf).build());
      }
    }
  }

  private List<String> members(int group) {
    return context.layout().group(group).getMembersList();
  }
}
