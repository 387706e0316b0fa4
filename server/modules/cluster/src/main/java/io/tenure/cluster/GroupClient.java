package io.tenure.cluster;

import static java.util.function.Predicate.not;

import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Leader;
import io.tenure.wire.Question;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * Puts questions to groups, and keeps asking through elections and lost links for as long as the
 * answer is wanted. Its owner passes on the answers and news that arrive, and the ticks of a timer.
 *
 * <p>A question about an object follows that object's share from shard to shard. Any other question
 * to a shard that has retired is dropped.
 */
public final class GroupClient {
  private static final long DOUBT_NANOS = Duration.ofMillis(400).toNanos();
  private static final long FIRST_RESEND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SOON_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * More than this, and two shards are probably naming each other while a verdict is on its way.
   */
  private static final int PROMPT_FORWARDS = 3;

  private static final class Open {
    int group;
    Question question;
    BooleanSupplier wanted;
    ObjIntConsumer<Answer> then;
    String sentTo = "";
    long sentNanos;
    long resendNanos;
    int sends;
    int forwards;
    boolean wasDeclined;
    boolean wasRepeatedEarly;
  }

  private final Context context;
  private final Leaders leaders;
  private final Map<Long, Open> open = new LinkedHashMap<>();
  private final SilentReplicas silent = new SilentReplicas();

  /** By group: the id of the latest question about a key that it has answered. */
  private final Map<Integer, Long> answeredKeys = new HashMap<>();

  private long nextId;

  public GroupClient(Context context) {
    this.context = context;
    this.leaders = new Leaders(context);
    this.nextId = context.firstId();
  }

  public Leaders leaders() {
    return leaders;
  }

  /**
   * Calls {@code then} at most once, and only while the answer is still wanted. Both callbacks may
   * ask further questions.
   */
  public void ask(
      int group, Question.Builder question, BooleanSupplier wanted, Consumer<Answer> then) {
    askWhereItIs(group, question, wanted, (answer, _) -> then.accept(answer));
  }

  /** Like {@link #ask}, and also gives the group that answered, since a share may have moved. */
  public void askWhereItIs(
      int group, Question.Builder question, BooleanSupplier wanted, ObjIntConsumer<Answer> then) {
    Open asked = new Open();
    asked.group = group;
    asked.question = question.setId(nextId++).build();
    asked.wanted = wanted;
    asked.then = then;
    open.put(asked.question.getId(), asked);
    send(asked);
  }

  /** Whether the oldest open question has had to be sent again. */
  public boolean hasOverdueQuestion() {
    return !open.isEmpty() && open.values().iterator().next().sends > 1;
  }

  public void answered(Answer answer) {
    Open asked = open.get(answer.getId());
    if (asked == null) {
      silent.answered(answer.getId());
      return;
    }
    if (asked.question.hasFindHome()) {
      silent.answeredLookup(asked.sentTo, context.loop().passNanos());
    }
    if (answer.hasShareIsAt() && followsShare(asked.question)) {
      turnTo(asked, answer.getShareIsAt());
      if (++asked.forwards <= PROMPT_FORWARDS) {
        send(asked);
        return;
      }
    }
    if (answer.hasDeclined() || answer.hasShareIsAt()) {
      asked.wasDeclined = true;
      resendSoon(asked);
      return;
    }
    open.remove(answer.getId());
    if (asked.question.hasFindKey()) {
      answeredKeys.merge(asked.group, answer.getId(), Math::max);
    }
    if (asked.wanted.getAsBoolean()) {
      asked.then.accept(answer, asked.group);
    }
  }

  /**
   * Returns whether the leader is a new one. Its followers may name it before it serves, so
   * whatever it has declined is sent again as soon as it says that it does.
   */
  public boolean heardOf(Leader leader) {
    boolean isNew = leaders.learn(leader);
    boolean beginsToServe = leaders.learnThatItServes(leader);
    if (isNew || beginsToServe) {
      for (Open asked : open.values()) {
        boolean needsLeader = !asked.question.hasFindHome() || silent.contains(asked.sentTo);
        if (asked.group == leader.getGroup() && ((isNew && needsLeader) || asked.wasDeclined)) {
          send(asked);
        }
      }
    }
    return isNew;
  }

  public void linkLost(String node) {
    silent.add(node, context.nanoTime());
    for (Open asked : open.values()) {
      if (asked.sentTo.equals(node)) {
        resendSoon(asked);
      }
    }
  }

  public void tick() {
    long nowNanos = context.nanoTime();
    silent.forgetOld(nowNanos);
    // A copy, because an asker that gives up may ask something else at once.
    for (Open asked : List.copyOf(open.values())) {
      boolean isInVain = !followsShare(asked.question) && context.layout().hasRetired(asked.group);
      if (!asked.wanted.getAsBoolean() || isInVain) {
        open.remove(asked.question.getId());
      }
    }
    for (Open asked : open.values()) {
      if (nowNanos - asked.resendNanos >= 0) {
        // A replica that declines, as a new leader does for a moment, can still answer lookups.
        if (!asked.wasDeclined) {
          silent.add(asked.sentTo, nowNanos);
          // The shard may have retired since this node's map showed it empty.
          followMap(asked);
        }
        send(asked);
      } else if (nowNanos - asked.sentNanos > DOUBT_NANOS) {
        leaders.watch(asked.group);
        repeatIfOvertaken(asked);
      }
      if (asked.question.hasFindHome() && !asked.wasDeclined) {
        leaveSilentReplica(asked, nowNanos);
      }
    }
  }

  /**
   * A store drops the reads that are too many. An object stands still until its key is found, and
   * so do all that wait for its locks. A store that is only slow answers no later question first.
   */
  private void repeatIfOvertaken(Open asked) {
    if (asked.question.hasFindKey()
        && !asked.wasRepeatedEarly
        && !asked.sentTo.isEmpty()
        && answeredKeys.getOrDefault(asked.group, Long.MIN_VALUE) > asked.question.getId()) {
      asked.wasRepeatedEarly = true;
      context.outbox().send(Address.replica(asked.sentTo, asked.group), asked.question);
    }
  }

  /** Every call without a hint waits for a lookup, and in a failover that is most of them. */
  private void leaveSilentReplica(Open lookup, long nowNanos) {
    long quietSinceNanos = nowNanos - context.layout().timeouts().quietNanos();
    if (!silent.contains(lookup.sentTo)
        && lookup.sentNanos - quietSinceNanos < 0
        && !silent.hasAnsweredSince(lookup.sentTo, quietSinceNanos)) {
      silent.add(lookup.sentTo, nowNanos);
    }
    if (silent.contains(lookup.sentTo)
        && !silent.hasAnsweredSince(lookup.sentTo, quietSinceNanos)
        && nearestReplica(lookup.group).filter(not(silent::contains)).isPresent()) {
      send(lookup);
    }
  }

  private void probeNearerReplicas(Open lookup) {
    for (String replica : replicasNearest(lookup.group)) {
      if (replica.equals(lookup.sentTo) || !silent.contains(replica)) {
        return;
      }
      if (silent.tryToProbe(replica, nextId, context.nanoTime())) {
        Question copy = lookup.question.toBuilder().setId(nextId++).build();
        context.outbox().send(Address.replica(replica, lookup.group), copy);
      }
    }
  }

  private void resendSoon(Open asked) {
    leaders.watch(asked.group);
    long soonNanos = context.nanoTime() + SOON_NANOS * Math.clamp(asked.sends, 1, 5);
    if (soonNanos - asked.resendNanos < 0) {
      asked.resendNanos = soonNanos;
    }
  }

  private void followMap(Open asked) {
    if (followsShare(asked.question)) {
      turnTo(asked, context.layout().shardOf(asked.group, asked.question.getObject()));
    }
  }

  /** A holder's load belongs to its lease, which has ended if the share is gone. */
  private static boolean followsShare(Question question) {
    return !question.getObject().isEmpty() && !(question.hasLoad() && question.getMinIndex() > 0);
  }

  /** An index of one shard's log means nothing in another, whose leader confirms itself instead. */
  private static void turnTo(Open asked, int shard) {
    if (shard != asked.group) {
      asked.group = shard;
      asked.question = asked.question.toBuilder().clearMinIndex().build();
      asked.sends = 0;
    }
  }

  private void send(Open asked) {
    if (context.layout().hasRetired(asked.group)) {
      followMap(asked);
    }
    Optional<String> target = targetOf(asked);
    asked.sends++;
    asked.wasDeclined = false;
    asked.sentTo = target.orElse("");
    asked.sentNanos = context.nanoTime();
    asked.resendNanos = asked.sentNanos + (target.isEmpty() ? SOON_NANOS : FIRST_RESEND_NANOS);
    target.ifPresent(
        node -> context.outbox().send(Address.replica(node, asked.group), asked.question));
    if (asked.question.hasFindHome() && asked.sends == 1) {
      probeNearerReplicas(asked);
    }
  }

  /** Followers have the events too, but later, so they are asked only if the leader is silent. */
  private Optional<String> targetOf(Open asked) {
    if (asked.question.hasFindHome()) {
      return nearestReplica(asked.group);
    }
    Optional<String> leader = leaders.guess(asked.group);
    return asked.question.hasReadEvents() && leader.filter(silent::contains).isPresent()
        ? nearestReplica(asked.group)
        : leader;
  }

  private Optional<String> nearestReplica(int group) {
    for (String replica : replicasNearest(group)) {
      if (!silent.contains(replica)) {
        return Optional.of(replica);
      }
    }
    return leaders.guess(group);
  }

  private List<String> replicasNearest(int group) {
    return context.layout().replicasNearest(context.self().getRegion(), group);
  }
}
