package io.tenure.wire;

/** What hosts and shards both know of how far ahead the wake-up in an {@link OutboxHead} lies. */
public final class OutboxWakes {
  /** The furthest that an owner puts it off. */
  public static final long LATEST_MILLIS = 30_000;

  /** An owner that finds it further ahead than this brings it forward. */
  public static final long MOST_KEPT_MILLIS = 35_000;

  /** A leader that finds it further ahead than this wakes the object at once. */
  public static final long MOST_BELIEVED_MILLIS = 40_000;

  private OutboxWakes() {}
}
