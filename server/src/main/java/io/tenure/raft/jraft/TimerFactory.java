package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import io.tenure.loop.TimerCoalescing;
import io.tenure.raft.election.CheckQuorum;
import io.tenure.wire.Timeouts;
import java.util.Set;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Our changes to JRaft's timers. JRaft finds this through {@code META-INF/services}. */
@SPI(name = "tenure", priority = 1)
public final class TimerFactory extends DefaultRaftTimerFactory {
  private final Scheduler scheduler = new HeartbeatScheduler();

  /** {@link ElectionTimer} says when to stand. */
  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return new Never();
  }

  /** {@link CheckQuorum} says when to step down. */
  @Override
  public Timer getStepDownTimer(boolean shared, String name) {
    return new Never();
  }

  @Override
  public Scheduler getRaftScheduler(boolean shared, int workers, String name) {
    return scheduler;
  }

  private static final class Never implements Timer {
    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      return null;
    }

    @Override
    public Set<Timeout> stop() {
      return Set.of();
    }
  }

  /** Nearly all that JRaft schedules is heartbeats. Those of all groups are made to coincide. */
  private static final class HeartbeatScheduler extends ScheduledThreadPoolExecutor
      implements Scheduler {
    private static final long LONGEST_NANOS = Timeouts.DEFAULT.electionNanos();
    private static final long PERIOD_NANOS = LONGEST_NANOS / Tuning.HEARTBEATS_PER_ELECTION_TIMEOUT;

    HeartbeatScheduler() {
      super(2, Thread.ofPlatform().name("raft-scheduler-", 0).daemon().factory());
    }

    /**
     * JRaft works out a heartbeat's delay from two readings of the wall clock. If the clock jumped
     * back in between, the heartbeat would be late by as much. No honest delay exceeds the cap.
     */
    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
      long wantedNanos = Math.clamp(unit.toNanos(delay), 0, LONGEST_NANOS);
      long delayNanos = TimerCoalescing.delayNanos(System.nanoTime(), wantedNanos, PERIOD_NANOS);
      return super.schedule(() -> runAndLog(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    private static void runAndLog(Runnable task) {
      try {
        task.run();
      } catch (RuntimeException e) {
        LoggerFactory.getLogger(TimerFactory.class).error("A timer of JRaft's failed", e);
      }
    }

    /** All groups share it, for as long as the process lives. */
    @Override
    public void shutdown() {}
  }
}
