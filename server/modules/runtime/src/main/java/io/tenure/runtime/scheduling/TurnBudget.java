package io.tenure.runtime.scheduling;

import io.tenure.runtime.Outcome;
import io.tenure.runtime.Turns;
import io.tenure.runtime.loading.JarLoader;
import io.tenure.runtime.sandbox.AllocationMonitor;
import io.tenure.runtime.sandbox.HeapMonitor;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a slow turn has used, and what follows from that: first it yields the CPU to others, then it
 * is stopped, and at last it is abandoned. Only the watchdog touches it.
 */
final class TurnBudget {
  private static final Logger LOG = LoggerFactory.getLogger(TurnBudget.class);

  /** How long a turn that may just be waiting for a core holds back the others of its kind. */
  private static final long FRESH_NANOS = Duration.ofMillis(100).toNanos();

  /** A turn that neither waits nor hoards is not blamed before it has computed for so long. */
  private static final long EVIDENCE_CPU_NANOS = Duration.ofMillis(100).toNanos();

  /** With the limit, time to compute that much at the lowest priority beside three busy threads. */
  private static final long OVERTIME_NANOS = Duration.ofSeconds(15).toNanos();

  private static final Duration UPKEEP_LIMIT = Duration.ofHours(1);
  private static final Duration BRIEF_UPKEEP_LIMIT = Duration.ofSeconds(1);
  private static final long GRACE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FEW_FRAMES = 10;

  /**
   * Priority goes by the CPU that a kind's slow turns have used together, not by the clock. A turn
   * that is slow only because the core is busy would otherwise be starved up to its time limit.
   */
  private static final long HUNGRY_CPU_NANOS = Duration.ofMillis(200).toNanos();

  private static final long GREEDY_CPU_NANOS = Duration.ofMillis(600).toNanos();

  /** A tenth of an ordinary thread's share of a busy core. */
  private static final int HUNGRY_NICENESS = 10;

  /** Little more than what nobody else wants. */
  private static final int GREEDY_NICENESS = 19;

  private final TurnExecution turn;
  private final Duration limit;
  private final Watchdog.Watched watched;
  private final long allocatedBeforeBytes;
  private final long outputBeforeBytes;
  private final long cpuBeforeNanos;
  private final AllocationMonitor appetite =
      new AllocationMonitor(Runtime.getRuntime().maxMemory(), HeapMonitor.usedBytes());

  private long ranNanos;
  private long frozenNanos;
  private long deputyPausedNanos;
  private boolean fresh = true;
  private int niceness;
  private String stopReason;
  private long cpuAtLastTickNanos;
  private long progressAtLastTick;
  private long stoppingNanos;

  TurnBudget(TurnExecution turn, Duration limit, Watchdog.Watched watched) {
    this.turn = turn;
    this.limit = turn.isBrief() ? BRIEF_UPKEEP_LIMIT : turn.isUpkeep() ? UPKEEP_LIMIT : limit;
    this.watched = watched;
    this.allocatedBeforeBytes = turn.thread().chargedBytes();
    this.outputBeforeBytes = turn.thread().outputBytes.get();
    this.cpuBeforeNanos = turn.thread().cpuNanos();
  }

  String kind() {
    return turn.kind();
  }

  long cpuNanos() {
    return turn.hasEnded() ? 0 : Math.max(0, turn.thread().cpuNanos() - cpuBeforeNanos);
  }

  /** Returns whether the turn still needs watching. */
  boolean charge(long elapsedNanos, long kindCpuNanos, boolean closing) {
    if (turn.hasEnded()) {
      return false;
    }
    // Neither a paused process nor slow storage is the object's fault.
    if (turn.thread().isDeputyPaused()) {
      deputyPausedNanos += elapsedNanos;
    } else if (!turn.thread().isAwaitingHost()) {
      ranNanos += elapsedNanos;
      frozenNanos += elapsedNanos >= Watchdog.LONGEST_TICK_NANOS ? elapsedNanos : 0;
    }
    if (!turn.isUpkeep()) {
      appetite.noteOutput(turn.thread().outputBytes.get() - outputBeforeBytes);
      appetite.observe(
          turn.thread().chargedBytes() - allocatedBeforeBytes, HeapMonitor.usedBytes());
    }
    yieldToOthers(kindCpuNanos);
    if (stopReason == null) {
      stopReason = closing ? "the host is closing" : overdraft();
      appetite.toldToStop();
    } else {
      stoppingNanos += graceUsedNanos(elapsedNanos);
    }
    cpuAtLastTickNanos = cpuNanos();
    progressAtLastTick = turn.thread().unwindingProgress();
    if (stopReason != null) {
      turn.stop(outcomeOfStop(closing), appetite.threatensHeap());
    }
    // Upkeep that outlasts a brief try has done no wrong, so it has its hour to come to a stop.
    long graceNanos = turn.isBrief() && !closing ? UPKEEP_LIMIT.toNanos() : GRACE_NANOS;
    if (stoppingNanos < graceNanos && !goesOnHoarding()) {
      return true;
    }
    giveUp();
    return false;
  }

  /**
   * Leaving a full stack can take over a second of CPU, so the grace passes slowly meanwhile. It
   * does so too without a core. It never stands still, since the thread may be in native I/O.
   */
  private long graceUsedNanos(long elapsedNanos) {
    if (turn.thread().unwindingProgress() > progressAtLastTick + FEW_FRAMES) {
      return elapsedNanos / 10;
    }
    return isWaiting()
        ? elapsedNanos
        : Math.clamp(cpuNanos() - cpuAtLastTickNanos, elapsedNanos / 4, elapsedNanos);
  }

  /** A turn that cannot be blamed still fails if it hoards, or is blocked in its own I/O. */
  private Outcome outcomeOfStop(boolean closing) {
    String detail = turn.kind() + " was stopped: " + stopReason;
    if (closing || isDeputyLost()) {
      return Outcome.notRun(detail);
    } else if (turn.isBrief()) {
      return Turns.REFUSED;
    } else if (isToBlame()) {
      return new Outcome.Harmed(detail, /* stillRuns= */ false);
    }
    boolean mayRecur = appetite.threatensHeap() || (isInOwnIo() && !wasFrozen());
    return mayRecur ? new Outcome.Failed(detail) : Outcome.notRun(detail);
  }

  private boolean wasFrozen() {
    return frozenNanos >= Math.max(ranNanos, limit.toNanos()) / 2;
  }

  private boolean isDeputyLost() {
    return deputyPausedNanos >= limit.toNanos();
  }

  /** A thread with a deputy is always in native code, where it reads the pipe. */
  private boolean isInOwnIo() {
    return !turn.thread().hasDeputy() && turn.thread().isInNativeCode();
  }

  /** Freezes, or want of a core, can add up to the time limit, and say nothing about the object. */
  private boolean isToBlame() {
    return !wasFrozen()
        && (cpuNanos() >= EVIDENCE_CPU_NANOS
            || isWaiting()
            || turn.thread().isDeputyWaiting()
            || appetite.threatensHeap());
  }

  /**
   * A turn that was kept from its core goes on until it ends or can be blamed. Otherwise endless
   * turns that starve each other would all be stopped without a strike, and come back for ever.
   */
  private boolean deservesOvertime() {
    return ranNanos < limit.toNanos() + OVERTIME_NANOS
        && !isToBlame()
        && !isWaiting()
        && !isInOwnIo();
  }

  private boolean isWaiting() {
    return turn.thread().isWaiting();
  }

  private void yieldToOthers(long kindCpuNanos) {
    if (kindCpuNanos >= HUNGRY_CPU_NANOS) {
      lowerPriority(kindCpuNanos < GREEDY_CPU_NANOS ? HUNGRY_NICENESS : GREEDY_NICENESS);
    }
    if (fresh && (niceness > 0 || isWaiting() || ranNanos >= FRESH_NANOS)) {
      fresh = false;
      turn.ifRunning(() -> watched.foundSlow(turn));
    }
  }

  private void lowerPriority(int deserved) {
    if (deserved > niceness) {
      niceness = deserved;
      turn.lowerPriority(deserved);
    }
  }

  private String overdraft() {
    if (isDeputyLost()) {
      return "its process was paused";
    } else if (ranNanos >= limit.toNanos() && !deservesOvertime()) {
      return "it ran for more than " + limit.toMillis() + " ms";
    }
    return appetite.threatensHeap() ? "it used too much memory" : null;
  }

  /** The node may not outlive the grace, and the object's strike has to leave it first. */
  private boolean goesOnHoarding() {
    return stopReason != null && appetite.goesOnHoarding();
  }

  private void giveUp() {
    lowerPriority(GREEDY_NICENESS);
    // Under the turn's lock, so that the loop hears of this before it hears of the turn's end.
    turn.ifRunning(() -> watched.abandon(turn));
    JarLoader.noteDamageBy(turn.thread());
    var where = new Throwable("it is here");
    where.setStackTrace(turn.thread().getStackTrace());
    LOG.warn("{} could not be stopped ({}), and keeps its thread", turn.kind(), stopReason, where);
  }
}
