package io.tenure.loop;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * A periodic task that slows down while its owner has nothing to do. It never stops altogether, so
 * work that its owner forgot to announce is late, but is not left undone. Only the loop may use it.
 */
public final class Ticker {
  /** How long after the last sign of work it slows down. */
  static final Duration LINGER = Duration.ofSeconds(15);

  static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

  private final Loop loop;
  private final Duration interval;
  private final Consumer<Duration> task;
  private final long lingerTicks;
  private long quickTicksLeft;
  private boolean isIdle;

  /** A loop cannot cancel a timer, so each timer checks that it is still the latest. */
  private long latestTimer;

  /** The task is told how long it will be until it runs again, at most. */
  public Ticker(Loop loop, Duration interval, Consumer<Duration> task) {
    this.loop = loop;
    this.interval = interval;
    this.task = task;
    this.lingerTicks = LINGER.dividedBy(interval);
    this.quickTicksLeft = lingerTicks;
    loop.nextTick(interval.toNanos(), nextTimer());
  }

  /** Says that there is work. If the ticker had slowed down, it ticks after the waiting tasks. */
  public void noteWork() {
    quickTicksLeft = lingerTicks;
    if (isIdle) {
      isIdle = false;
      loop.execute(nextTimer());
    }
  }

  private Runnable nextTimer() {
    long timer = ++latestTimer;
    return () -> {
      if (timer == latestTimer) {
        tick();
      }
    };
  }

  private void tick() {
    isIdle = --quickTicksLeft < 0;
    Duration next = isIdle ? IDLE_INTERVAL : interval;
    loop.nextTick(next.toNanos(), nextTimer());
    task.accept(next);
  }
}
