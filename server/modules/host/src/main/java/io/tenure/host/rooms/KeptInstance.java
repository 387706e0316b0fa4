package io.tenure.host.rooms;

import io.tenure.host.reply.Replies;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.loop.Loop;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import java.lang.ref.WeakReference;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The host's side of an instance that is {@linkplain InstanceLife kept}. It gives each of its
 * timers a turn, and reports its end.
 */
public final class KeptInstance implements ObjectType.Instance {
  private final RoomOwner activation;
  private final Loop loop;
  private final ObjectType.Instance code;
  private final Runnable whenEnded;

  /** The times at which the loop will come back here. It cannot be told not to. */
  private final NavigableSet<Long> visits = new TreeSet<>();

  /** The first of those. */
  private volatile long awaitedNanos = Long.MAX_VALUE;

  private boolean isTimerQueued;
  private boolean hasEnded;

  public KeptInstance(RoomOwner activation, Runnable whenEnded) {
    this.activation = activation;
    this.loop = activation.tenancy().context().loop();
    this.code = activation.type().newInstance(activation.object());
    this.whenEnded = whenEnded;
  }

  @Override
  public Outcome run(String method, Arguments arguments, TurnState state) {
    Outcome outcome = code.run(method, arguments, state);
    if (code.nextTimerNanos() < awaitedNanos) {
      loop.execute(this::awaitTimer);
    }
    return outcome;
  }

  private void awaitTimer() {
    long dueNanos = code.nextTimerNanos();
    if (!hasEnded && !isTimerQueued && dueNanos < awaitedNanos) {
      visits.add(dueNanos);
      awaitedNanos = dueNanos;
      // A timer may be far off, and must not keep an instance in memory that has ended.
      var self = new WeakReference<>(this);
      loop.afterTimersDelay(dueNanos - code.timerClockNanos(), () -> wake(self.get(), dueNanos));
    }
  }

  private static void wake(KeptInstance instance, long dueNanos) {
    if (instance != null && !instance.hasEnded) {
      instance.visits.remove(dueNanos);
      instance.awaitedNanos = instance.visits.isEmpty() ? Long.MAX_VALUE : instance.visits.first();
      instance.queueTimerIfDue();
    }
  }

  private void queueTimerIfDue() {
    if (code.nextTimerNanos() > code.timerClockNanos()) {
      awaitTimer();
    } else if (!isTimerQueued && !activation.isClosed()) {
      isTimerQueued = true;
      var turn = new TimerTurn();
      Call.Builder call = Call.newBuilder().setMethod(ObjectType.TIMER);
      activation.enqueue(call.setObject(activation.object()).build(), turn, _ -> turn.replied());
    }
  }

  private final class TimerTurn implements TurnPlan {
    private final String key =
        "timer %s %s".formatted(activation.epoch(), activation.nextId().getNumber());
    private boolean isOver;

    @Override
    public Reply.Builder prepare(Turn turn) {
      return hasEnded ? Replies.ok() : null;
    }

    /** The next timer need not wait until this one's turn is saved. */
    @Override
    public void record(Turn turn, Outcome outcome, Reply.Builder reply) {
      isOver = true;
      loop.execute(this::goOn);
    }

    void replied() {
      if (!isOver) {
        loop.after(Chore.PAUSE_NANOS, this::goOn);
      }
    }

    private void goOn() {
      isTimerQueued = false;
      awaitTimer();
    }

    @Override
    public Arguments arguments() {
      return Arguments.OF_TIMER;
    }

    @Override
    public String callKey() {
      return key;
    }

    @Override
    public boolean hasNewIds(boolean ifUndecided) {
      return ifUndecided;
    }

    @Override
    public boolean hasChainedKeys() {
      return true;
    }
  }

  @Override
  public boolean isLost() {
    return code.isLost();
  }

  @Override
  public long nextTimerNanos() {
    return code.nextTimerNanos();
  }

  @Override
  public long timerClockNanos() {
    return code.timerClockNanos();
  }

  @Override
  public void discard() {
    hasEnded = true;
    code.discard();
    whenEnded.run();
  }
}
