package io.tenure.host.rooms;

import io.tenure.loop.Loop;
import java.time.Duration;

/** Holds an object's events to the rate that its slowest edge can deliver, while an edge asks. */
public final class EventRateLimiter {
  private static final long LASTS_NANOS = Duration.ofMillis(600).toNanos();

  /** Timers are late, so a turn may make up for this much. */
  private static final long SLACK_NANOS = Duration.ofMillis(5).toNanos();

  private final Loop loop;
  private final Runnable wakeUp;
  private Subscriptions.Id slowest;
  private long nanosPerEvent;
  private long askedNanos;
  private long nextTurnNanos;
  private boolean wakeUpIsSet;

  public EventRateLimiter(Loop loop, Runnable wakeUp) {
    this.loop = loop;
    this.wakeUp = wakeUp;
    this.nextTurnNanos = loop.nanoTime();
  }

  public void ask(Subscriptions.Id edge, int eventsPerSecond) {
    long asked = Duration.ofSeconds(1).toNanos() / Math.max(1, eventsPerSecond);
    if (slowest == null || edge.equals(slowest) || asked > nanosPerEvent || hasLapsed()) {
      slowest = edge;
      nanosPerEvent = asked;
      askedNanos = loop.nanoTime();
    }
  }

  public boolean hasLapsed() {
    return loop.nanoTime() - askedNanos > LASTS_NANOS;
  }

  public void emitted(int events) {
    long earliestNanos = loop.nanoTime() - SLACK_NANOS;
    long fromNanos = nextTurnNanos - earliestNanos > 0 ? nextTurnNanos : earliestNanos;
    nextTurnNanos = fromNanos + Math.min(events * nanosPerEvent, LASTS_NANOS);
  }

  /** If not, the object is woken when it may go on. */
  public boolean allowsTurn() {
    long waitNanos = nextTurnNanos - loop.nanoTime();
    if (waitNanos > 0 && !wakeUpIsSet) {
      wakeUpIsSet = true;
      loop.after(
          waitNanos,
          () -> {
            wakeUpIsSet = false;
            wakeUp.run();
          });
    }
    return waitNanos <= 0;
  }
}
