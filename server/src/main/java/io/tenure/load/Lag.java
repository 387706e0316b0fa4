package io.tenure.load;

import io.tenure.cluster.Context;
import io.tenure.wire.Echo;
import java.time.Duration;

/** How long a message waits in a role's own mailbox, found by sending one to itself. */
public final class Lag {
  private static final long GIVE_UP_NANOS = Duration.ofSeconds(2).toNanos();

  private final Context context;
  private boolean isOut;
  private long sentNanos;
  private long lastNanos;

  public Lag(Context context) {
    this.context = context;
  }

  /** Returns the latest delay, and measures again. */
  public long sampleNanos() {
    long nowNanos = context.nanoTime();
    // A full mailbox drops messages, this one too.
    if (isOut && nowNanos - sentNanos < GIVE_UP_NANOS) {
      return Math.max(lastNanos, nowNanos - sentNanos);
    }
    lastNanos = isOut ? GIVE_UP_NANOS : lastNanos;
    isOut = true;
    sentNanos = nowNanos;
    context.outbox().send(context.address(), Echo.newBuilder().setSentNanos(nowNanos).build());
    return lastNanos;
  }

  public void returned(Echo echo) {
    if (echo.getSentNanos() == sentNanos) {
      isOut = false;
      lastNanos = context.nanoTime() - sentNanos;
    }
  }
}
