package io.tenure.host.alarms;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import io.tenure.loop.Loop;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.ClockReading;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.StateKeys;
import io.tenure.wire.WakeUp;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Rings the alarms that are due soon by the host's own timers.
 *
 * <p>A shard learns of an alarm only once its commit is saved in another region, and looks for due
 * ones ten times a second. That is too slow for a game's tick. The owner knows of the alarm as soon
 * as the turn ends, and like any turn, the alarm's need not wait for the commit before it.
 *
 * <p>A timer only saves time. The alarm is stored as ever, and its turn removes it, so it takes
 * effect once whoever rings it. If a timer is lost, or the host is too busy for it, the shard wakes
 * the object. As with a wake-up, the alarm must be due by the host's clock and by the leader's, for
 * which the leader has to {@linkplain LeaderWatch give its word}.
 */
public final class AlarmTimers {
  /** For how long a shard leaves an object alone when it hears that a timer has taken over. */
  public static final int DEFERRAL_MILLIS = 500;

  /** Later alarms are left to the shard, so that few timers are pending. */
  private static final long HORIZON_MILLIS = 2_000;

  /** An alarm that keeps setting itself for the past must not take the whole loop. */
  private static final long LEAST_GAP_NANOS = Duration.ofMillis(5).toNanos();

  /** When more turns than this await their commits, the shards' pacing takes over. */
  private static final int MOST_OPEN_TURNS = 2_048;

  private final Context context;
  private final Loop loop;
  private final Counter turns;
  private final Map<Integer, LeaderWatch> leaders = new HashMap<>();

  /** An object's timer stays until another replaces it, or its turn is saved. */
  private final Map<AlarmOwner, Timer> timers = new HashMap<>();

  private int openTurns;

  public AlarmTimers(Context context) {
    this.context = context;
    loop = context.loop();
    turns = context.meters().counter("tenure.host.alarms");
  }

  public void heard(Address leader, WakeUp wakeUp) {
    if (wakeUp.getAllowsTimers()) {
      leaders
          .computeIfAbsent(wakeUp.getShard(), _ -> new LeaderWatch(context, leader, wakeUp))
          .heard(leader, wakeUp.getNowMillis());
    }
  }

  public void heard(Address leader, ClockReading reading) {
    LeaderWatch watch = leaders.get(reading.getShard());
    if (watch != null) {
      watch.heard(leader, reading.getNowMillis());
    }
  }

  /** Whether timers keep up with the object's alarms, so that it needs no wake-up. */
  public boolean cover(AlarmOwner activation) {
    Timer timer = timers.get(activation);
    return timer != null && timer.nowMillis() - timer.dueMillis < DEFERRAL_MILLIS;
  }

  /** Sets the object's timer if this commit changes its alarms. */
  public void committing(AlarmOwner activation, Commit commit) {
    List<Entry> writes = commit.systemWrites();
    for (int i = 0; i < writes.size(); i++) {
      Entry write = writes.get(i);
      if (write.getKey().equals(StateKeys.ALARMS)) {
        boolean hasAlarms = write.getValue().size() >= Long.BYTES;
        set(
            activation,
            hasAlarms ? write.getValue().asReadOnlyByteBuffer().getLong() : Long.MAX_VALUE);
        return;
      }
    }
  }

  private void set(AlarmOwner activation, long dueMillis) {
    LeaderWatch leader = leaders.get(activation.tenancy().shard());
    if (leader == null) {
      return;
    }
    Timer before = timers.get(activation);
    var timer = new Timer(activation, leader, dueMillis);
    if (timer.isSoon()) {
      timers.put(activation, timer);
      if (before != null && before.hasRung) {
        timer.start(LEAST_GAP_NANOS, dueMillis - before.dueMillis);
      } else {
        timer.start(0, 0);
      }
    } else if (before != null && !before.hasRung) {
      timers.remove(activation);
    }
  }

  private final class Timer {
    private final AlarmOwner activation;
    private final LeaderWatch leader;
    final long dueMillis;
    boolean hasRung;

    Timer(AlarmOwner activation, LeaderWatch leader, long dueMillis) {
      this.activation = activation;
      this.leader = leader;
      this.dueMillis = dueMillis;
    }

    long nowMillis() {
      return leader.clock.estimatedMillis();
    }

    boolean isSoon() {
      return dueMillis <= nowMillis() + HORIZON_MILLIS;
    }

    void start(long leastNanos, long periodMillis) {
      long earliestNanos = loop.nanoTime() + leastNanos;
      leader.await(dueMillis, periodMillis, () -> awaitOwnClock(earliestNanos - loop.nanoTime()));
    }

    private void awaitOwnClock(long leastNanos) {
      long leftMillis = Math.clamp(dueMillis - loop.wallMillis(), 0, HORIZON_MILLIS);
      loop.after(Math.max(leastNanos, MILLISECONDS.toNanos(leftMillis)), this::expired);
    }

    private void expired() {
      if (!equals(timers.get(activation))) {
        return;
      }
      boolean mayRing = openTurns < MOST_OPEN_TURNS && activation.mayRingByTimer();
      if (!mayRing || !isSoon() || leader.clock.passedMillis() < dueMillis) {
        timers.remove(activation);
      } else if (loop.wallMillis() < dueMillis) {
        awaitOwnClock(0);
      } else {
        ring();
      }
    }

    private void ring() {
      hasRung = true;
      openTurns++;
      Call call =
          Call.newBuilder().setObject(activation.object()).setMethod(ObjectType.ALARM_HOOK).build();
      var attempt = new AlarmAttempt(leader.clock, _ -> turns.increment());
      activation.ring(
          call,
          attempt,
          _ -> {
            openTurns--;
            timers.remove(activation, this);
          });
    }
  }
}
