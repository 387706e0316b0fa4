package io.tenure.host;

import io.micrometer.core.instrument.Counter;
import io.tenure.host.alarms.AlarmAttempt;
import io.tenure.host.alarms.AlarmTimers;
import io.tenure.host.alarms.LeaderClock;
import io.tenure.host.object.HostContext;
import io.tenure.host.object.Request;
import io.tenure.host.object.Work;
import io.tenure.host.shard.ShardClient;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.wire.WakeUp;
import io.tenure.wire.WakeUpResult;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Turns a shard's wake-ups into calls of the alarm hook, and tells the shard when they are done.
 *
 * <p>Alarms are the work that can best wait. Each shard has only so many wake-ups open, and a host
 * that is falling behind with its calls puts off all but a few at a time.
 */
public final class WakeUps {
  /** Without a share of their own, alarms would wait for as long as a flood lasts. */
  private static final int ASSURED_WAKE_UPS = 32;

  private final HostContext shared;

  private final IntFunction<ShardClient> shards;
  private final Counter turns;
  private final Set<String> beingWoken = new HashSet<>();

  public WakeUps(HostContext shared, IntFunction<ShardClient> shards) {

    this.shared = shared;

    this.shards = shards;
    this.turns = shared.context().meters().counter("tenure.host.alarms");
  }

  public void receive(Address leader, WakeUp wakeUp) {
    shared.messaging().shardClocks.heard(wakeUp);
    AlarmTimers timers = shared.alarmTimers();
    timers.heard(leader, wakeUp);
    var result = WakeUpResult.newBuilder().setObject(wakeUp.getObject());
    boolean hasNoRoom = shared.isFull() && beingWoken.size() >= ASSURED_WAKE_UPS;
    ShardClient shard = shards.apply(wakeUp.getShard());
    if (wakeUp.getMayDecline() && shard.declinesClaims() && !shard.holds(wakeUp.getObject())) {
      shared.context().outbox().send(leader, result.setDeclined(true).build());
    } else if (shard.holds(wakeUp.getObject())
        && timers.cover(shard.activations().get(wakeUp.getObject()))) {
      shared
          .context()
          .outbox()
          .send(leader, result.setNotDueForMillis(AlarmTimers.DEFERRAL_MILLIS).build());
    } else if (hasNoRoom
        || shared.lacksIdSecret()
        || shared.holdsSavedMessages()
        || !beingWoken.add(wakeUp.getObject())) {
      shared.context().outbox().send(leader, result.build());
    } else {
      new Waking(leader, wakeUp, result).offerTurn();
    }
  }

  /** One wake-up. It takes a turn for each alarm that was due at its start. */
  private final class Waking {
    private final Address leader;
    private final WakeUp wakeUp;
    private final WakeUpResult.Builder result;
    private final LeaderClock clock;
    private int turnsOpen = 1;
    private int turnsLeft = Integer.MAX_VALUE;

    Waking(Address leader, WakeUp wakeUp, WakeUpResult.Builder result) {
      this.leader = leader;
      this.wakeUp = wakeUp;
      this.result = result;
      this.clock = new LeaderClock(shared.context().loop(), wakeUp.getNowMillis());
    }

    void offerTurn() {
      String object = wakeUp.getObject();

      Call call =
          Call.newBuilder()
              .setShard(wakeUp.getShard())
              .setObject(object)
              .setMethod(ObjectType.ALARM_HOOK)
              .setChosen(true)
              .setMayDecline(wakeUp.getMayDecline())
              .build();

      var attempt = new AlarmAttempt(clock, this::chosen);
      Request request =
          Request.ofHost(call, new Work.Ring(attempt), reply -> ended(attempt, reply));
      shards.apply(wakeUp.getShard()).offer(request);
    }

    /**
     * The next turn is queued behind any waiting calls, and need not wait for this one's commit.
     */
    private void chosen(int othersDue) {
      turns.increment();
      result.setRang(true);
      turnsLeft = Math.min(turnsLeft - 1, othersDue);
      if (turnsLeft > 0) {
        turnsOpen++;
        shared.context().loop().execute(this::offerTurn);
      }
    }

    private void ended(AlarmAttempt attempt, Reply.Builder reply) {
      attempt
          .firstDueAt(wakeUp.getNowMillis())
          .ifPresent(
              millis ->
                  result.setNotDueForMillis(
                      Math.clamp(millis - clock.estimatedMillis(), 0, Integer.MAX_VALUE)));
      if (reply.getStatus() == Status.REDIRECT) {
        result.setHolder(reply.getHolder());
      }
      result.setDeclined(
          reply.getStatus() == Status.DECLINED || reply.getStatus() == Status.SHARD_UNREACHABLE);
      // Without an epoch the turn was turned away, or its commit was abandoned.
      result.setRang(result.getRang() && reply.getEpoch() != 0);
      if (--turnsOpen == 0) {
        beingWoken.remove(wakeUp.getObject());
        shared.context().outbox().send(leader, result.build());
      }
    }
  }
}
