package io.tenure.wire;

import java.time.Duration;

/**
 * A shard has a write a moment before the object's host knows so, and until then the host may
 * answer reads without that write. Whoever shows a client state that comes straight from a shard
 * must therefore hold it back for a while, or the client's next read could be older.
 */
public final class ReadLag {
  /** So long after a shard has had a write, by any machine's clock, every new read shows it. */
  public static final long LONGEST_NANOS = Duration.ofMillis(400).toNanos();

  private ReadLag() {}
}
