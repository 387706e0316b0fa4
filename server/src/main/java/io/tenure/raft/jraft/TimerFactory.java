package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.core.TimerManager;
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
import java.util.concurrent.TimeUnit;

/** Our changes to JRaft's timers. JRaft finds this through {@code META-INF/services}. */
@SPI(name = "tenure", priority = 1)
public final class TimerFactory extends DefaultRaftTimerFactory {
  private final Scheduler scheduler = new CappedScheduler();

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

  /**
   * JRaft works out a heartbeat's delay from two readings of the wall clock. If the clock jumped
   * back in between, the heartbeat would be late by as much. No honest delay exceeds the cap.
   *
   * <p>Nearly all that JRaft schedules is heartbeats, and those of all groups are made to coincide.
   */
  private static final class CappedScheduler extends TimerManager {
    private static final long CAP_NANOS = Timeouts.DEFAULT.electionNanos();
    private static final long HEARTBEAT_NANOS = CAP_NANOS / Tuning.HEARTBEATS_PER_ELECTION_TIMEOUT;

    CappedScheduler() {
      super(2, "raft-scheduler-");
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
      long wantedNanos = Math.clamp(unit.toNanos(delay), 0, CAP_NANOS);
      long delayNanos = TimerCoalescing.delayNanos(System.nanoTime(), wantedNanos, HEARTBEAT_NANOS);
      return super.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }

    /** All groups share it, for as long as the process lives. */
    @Override
    public void shutdown() {}
  }
}
