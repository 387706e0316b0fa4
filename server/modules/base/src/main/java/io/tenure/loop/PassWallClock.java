package io.tenure.loop;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/** The wall clock as it was at {@link Loop#passNanos}. It is read once for each pass. */
public final class PassWallClock {
  private final Loop loop;
  private boolean hasRead;
  private long passNanos;
  private long millis;

  public PassWallClock(Loop loop) {
    this.loop = loop;
  }

  public long millis() {
    long beganNanos = loop.passNanos();
    if (!hasRead || beganNanos != passNanos) {
      hasRead = true;
      passNanos = beganNanos;
      // The process may have been frozen since the pass began.
      millis = loop.wallMillis() - NANOSECONDS.toMillis(loop.nanoTime() - beganNanos);
    }
    return millis;
  }
}
