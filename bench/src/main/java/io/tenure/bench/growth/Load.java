package io.tenure.bench.growth;

import io.netty.util.concurrent.Ticker;
import io.tenure.bench.report.Waits;
import io.tenure.bench.scenario.WrongAnswers;
import io.tenure.bench.workload.Geography;
import io.tenure.bench.workload.Settings;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * Calls counters at random times, from their own regions, however slowly they answer. A wait counts
 * from when its call was due. A call is left out if its counter has yet to answer the last one.
 */
final class Load implements AutoCloseable {
  /** The waits of one phase, above the floor that the round trips between regions set. */
  record Phase(Waits active, Waits dormant) {
    Phase() {
      this(new Waits(2), new Waits(2));
    }
  }

  private final Ticker ticker = Ticker.systemTicker();
  private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
  private final ExecutorService pacer = Executors.newSingleThreadExecutor();
  private final Set<Integer> unanswered = ConcurrentHashMap.newKeySet();
  private final Counters counters;
  private final Geography geography;
  private final WrongAnswers wrong;
  private Phase phase = new Phase();

  Load(Counters counters, Geography geography, WrongAnswers wrong) {
    this.counters = counters;
    this.geography = geography;
    this.wrong = wrong;
  }

  void start(Settings settings, RandomGenerator random) {
    double meanGapNanos = 1e9 / settings.count("rate", 1);
    int active = settings.count("active", 1);
    int objects = settings.count("objects", active);
    double reads = settings.share("share.read");
    double dormant = settings.share("share.dormant");
    pacer.execute(
        () -> {
          long dueNanos = ticker.nanoTime();
          while (!pacer.isShutdown()) {
            dueNanos += (long) (random.nextExponential() * meanGapNanos);
            LockSupport.parkNanos(dueNanos - ticker.nanoTime());
            int counter = random.nextInt(random.nextDouble() < dormant ? objects : active);
            begin(counter, counter < active, random.nextDouble() < reads, dueNanos);
          }
        });
  }

  private void begin(int counter, boolean isActive, boolean isRead, long dueNanos) {
    if (unanswered.add(counter)) {
      calls.execute(() -> call(counter, isActive, isRead, dueNanos));
    }
  }

  private void call(int counter, boolean isActive, boolean isRead, long dueNanos) {
    try {
      if (isRead) {
        counters.read(counter);
      } else {
        counters.add(counter);
      }
      int home = counters.homeOf(counter);
      long floorNanos = isRead ? 0 : geography.writeFloorNanos(home, home);
      count(isActive, Math.max(0, ticker.nanoTime() - dueNanos - floorNanos));
      unanswered.remove(counter);
    } catch (IllegalStateException e) {
      wrong.add("a call failed for good: " + e.getMessage());
    }
  }

  private synchronized void count(boolean isActive, long nanos) {
    (isActive ? phase.active() : phase.dormant()).record(nanos);
  }

  synchronized Phase endPhase() {
    Phase ended = phase;
    phase = new Phase();
    return ended;
  }

  /** Waits for the calls that have begun. */
  @Override
  public void close() {
    pacer.close();
    calls.close();
  }
}
