package io.tenure.cluster;

import io.tenure.wire.Echo;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * How long a message waits in a role's own mailbox, found by sending some to itself. Several may be
 * out at once, or the news of a long queue would be as old as the queue is long.
 */
public final class Lag {
  private final Context context;
  private final Queue<Long> sentNanos = new ArrayDeque<>();
  private long lastNanos;

  public Lag(Context context) {
    this.context = context;
  }

  /** Returns the latest delay, and measures again. */
  public long sampleNanos() {
    long nowNanos = context.nanoTime();
    sentNanos.add(nowNanos);
    long delayNanos = Math.max(lastNanos, nowNanos - sentNanos.element());
    context.outbox().send(context.address(), Echo.newBuilder().setSentNanos(nowNanos).build());
    return delayNanos;
  }

  public void returned(Echo echo) {
    // A full mailbox drops messages, so earlier ones may never come. A host's loops hear each
    // other's too.
    if (sentNanos.contains(echo.getSentNanos())) {
      sentNanos.removeIf(nanos -> nanos - echo.getSentNanos() <= 0);
      lastNanos = context.nanoTime() - echo.getSentNanos();
    }
  }
}
