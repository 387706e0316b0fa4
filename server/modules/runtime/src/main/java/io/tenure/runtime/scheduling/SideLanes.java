package io.tenure.runtime.scheduling;

import io.tenure.loop.Loop;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Ticket;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Decides which turns run beside the loop, and how many at once. Only the loop touches it.
 *
 * <p>A kind of turn that has held up the loop gets a lane. One stall is forgiven, because the cause
 * may have been class loading or a pause, and a method that is called all the time pays dearly for
 * going aside. If another follows soon, the kind takes its lane for a spell. Spells double while it
 * goes on stalling the loop, and the lane goes once it has been quiet. A busy kind is forgiven at
 * once if it proves itself with a {@link QuickRun}.
 */
final class SideLanes {
  static final long FIRST_SPELL_NANOS = Duration.ofMillis(250).toNanos();
  static final long LONGEST_SPELL_NANOS = Duration.ofSeconds(16).toNanos();

  /** These three are the {@link SideLimits} of a loop that has plenty of heap. */
  static final int ASSURED_THREADS = 8;

  static final int MAX_LANE_THREADS = 64;
  static final int MAX_SHARED_THREADS = 256;

  /** With so many threads lost to turns that would not stop, their kinds get only a few more. */
  static final int MAX_ABANDONED_TURNS = 256;

  /**
   * From then on, those kinds get none for a while after each further loss. This pause doubles with
   * every few losses, beyond those of a full lane, so a loop has lost fewer than 512 threads after
   * a year.
   */
  static final long FIRST_PAUSE_NANOS = Duration.ofSeconds(15).toNanos();

  private static final int MOST_DOUBLINGS = 24;

  /**
   * A turn is fresh until the watchdog has found it slow. Starting only a few at a time keeps a
   * burst of endless ones from crowding out the loop before their priority is lowered.
   */
  static final int MAX_FRESH_TURNS = 2;

  private static final class Lane {
    final Set<TurnExecution> fresh = new HashSet<>();
    final MethodQueue waiting;
    final Set<TurnExecution> abandoned = new HashSet<>();
    final QuickRun quickRun = new QuickRun();

    /** Abandoned turns do not count, or a few objects could shut all others out of a method. */
    int threads;

    boolean hasStalled;
    long spellNanos;
    long spellEndNanos;

    Lane(long nowNanos) {
      waiting = new MethodQueue(nowNanos);
      spellEndNanos = nowNanos;
    }
  }

  private final Loop loop;
  private final Consumer<TurnExecution> sideThread;
  private final Consumer<TurnExecution> loopThread;
  private final Map<String, Lane> lanes = new HashMap<>();
  private final SideLimits limits;
  private int threads;
  private long lastAbandonedNanos;
  private final AtomicInteger abandonedTurns = new AtomicInteger();

  SideLanes(
      Loop loop,
      SideLimits limits,
      Consumer<TurnExecution> sideThread,
      Consumer<TurnExecution> loopThread) {
    this.loop = loop;
    this.limits = limits;
    this.sideThread = sideThread;
    this.loopThread = loopThread;
  }

  /** Takes the turn, unless it should run on the loop. */
  boolean divert(TurnExecution turn) {
    Lane lane = lanes.isEmpty() ? null : lanes.get(turn.kind());
    if (turn.mayWait()) {
      // The lane's threads may be taken for an hour, and this upkeep may need only a moment.
      if (turn.mode() == Ticket.Mode.UPKEEP && lane != null && !hasRoom(lane)) {
        turn.makeBrief();
      }
      lane = laneOf(turn.kind());
    } else if (lane == null || (loop.nanoTime() - lane.spellEndNanos >= 0 && hasRoom(lane))) {
      // A full lane stays in use, or each stall of the loop would add a thread beyond its bound.
      return false;
    }
    lane.waiting.add(turn, loop.nanoTime());
    advance(lane);
    return true;
  }

  /**
   * The turn held up the loop, and was left its thread. One that only lacked a core is no stall.
   */
  void adopt(TurnExecution turn, boolean stalled) {
    Lane lane = laneOf(turn.kind());
    if (stalled) {
      lane.spellNanos =
          lane.hasStalled
              ? Math.clamp(2 * lane.spellNanos, FIRST_SPELL_NANOS, LONGEST_SPELL_NANOS)
              : 0;
      lane.spellEndNanos = loop.nanoTime() + lane.spellNanos;
      lane.hasStalled = true;
    }
    lane.threads++;
    threads++;
  }

  private Lane laneOf(String kind) {
    Lane lane = lanes.get(kind);
    if (lane == null) {
      lane = new Lane(loop.nanoTime());
      lanes.put(kind, lane);
      loop.after(2 * FIRST_SPELL_NANOS, () -> forgetOnceQuiet(kind));
    }
    return lane;
  }

  void ended(TurnExecution turn, Outcome outcome) {
    Lane lane = lanes.get(turn.kind());
    lane.fresh.remove(turn);
    lane.waiting.charge(turn, turn.ranAsideNanos());
    if (lane.abandoned.remove(turn)) {
      abandonedTurns.decrementAndGet();
    } else {
      lane.threads--;
      threads--;
      turn.finish(outcome, turn.ranAsideNanos(), loop.nanoTime());
    }
    boolean hasSlowTurns = lane.threads > lane.fresh.size() || !lane.abandoned.isEmpty();
    boolean isQuick =
        lane.quickRun.isCompletedBy(turn.ranAsideNanos(), loop.nanoTime())
            || (MethodQueue.isHeldUp(turn, loop.nanoTime())
                && lane.quickRun.isCompletedByHeldUp(turn.ranAsideNanos()));
    if (isQuick && !hasSlowTurns) {
      forgive(lane);
    }
    offerFreedThread(lane);
  }

  private void forgive(Lane lane) {
    lane.hasStalled = false;
    lane.spellNanos = 0;
    lane.spellEndNanos = loop.nanoTime();
    while (!lane.waiting.isEmpty()) {
      loopThread.accept(lane.waiting.remove());
    }
  }

  void foundSlow(TurnExecution turn) {
    Lane lane = lanes.get(turn.kind());
    lane.fresh.remove(turn);
    advance(lane);
  }

  void abandon(TurnExecution turn) {
    Lane lane = lanes.get(turn.kind());
    lane.fresh.remove(turn);
    lane.abandoned.add(turn);
    abandonedTurns.incrementAndGet();
    lastAbandonedNanos = loop.nanoTime();
    lane.threads--;
    threads--;
    turn.abandon();
    offerFreedThread(lane);
  }

  /** A lane with fewer threads comes first, or one busy method could keep all that are shared. */
  private void offerFreedThread(Lane freed) {
    lanes.values().stream()
        .filter(lane -> !lane.waiting.isEmpty() && lane.threads < freed.threads)
        .min(Comparator.comparingInt(lane -> lane.threads))
        .ifPresent(this::advance);
    advance(freed);
  }

  /** Whether so many turns are stuck that their kinds are rationed. Any thread may ask. */
  boolean isExhausted() {
    return abandonedTurns.get() >= MAX_ABANDONED_TURNS;
  }

  private void advance(Lane lane) {
    lane.waiting.refuseOverdue(loop.nanoTime());
    while (!lane.waiting.isEmpty() && lane.fresh.size() < MAX_FRESH_TURNS && hasRoom(lane)) {
      TurnExecution turn = lane.waiting.remove();
      // One that will wait for storage leaves its core to the next.
      if (!turn.mayWait()) {
        lane.fresh.add(turn);
      }
      lane.threads++;
      threads++;
      sideThread.accept(turn);
    }
    // No thread of this lane can be expected back, so waiting would be for ever.
    while (!lane.waiting.isEmpty() && lane.threads == 0) {
      TurnExecution turn = lane.waiting.remove();
      String detail = turn.kind() + " did not run: too many of its calls are stuck";
      turn.finish(Outcome.notRun(detail), 0, loop.nanoTime());
    }
  }

  private boolean hasRoom(Lane lane) {
    if (!lane.abandoned.isEmpty() && isExhausted()) {
      int doublings =
          (abandonedTurns.get() - MAX_ABANDONED_TURNS - MAX_LANE_THREADS) / ASSURED_THREADS;
      long pauseNanos = FIRST_PAUSE_NANOS << Math.clamp(doublings, 0, MOST_DOUBLINGS);
      return lane.threads < limits.assuredThreads()
          && loop.nanoTime() - lastAbandonedNanos >= pauseNanos;
    }
    return lane.threads < limits.assuredThreads()
        || (lane.threads < limits.laneThreads() && threads < limits.sharedThreads());
  }

  private void forgetOnceQuiet(String kind) {
    Lane lane = lanes.get(kind);
    if (lane.threads == 0
        && lane.abandoned.isEmpty()
        && loop.nanoTime() - lane.spellEndNanos >= lane.spellNanos) {
      lanes.remove(kind);
    } else {
      loop.after(Math.max(lane.spellNanos, FIRST_SPELL_NANOS), () -> forgetOnceQuiet(kind));
    }
  }
}
