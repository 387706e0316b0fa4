package io.tenure.testkit;

import java.time.Instant;
import java.util.UUID;

/** The two kinds of idempotency key. */
public final class Keys {
  private Keys() {}

  /** A UUIDv7, which carries the time when it was made. */
  public static String timed() {
    return timed(Instant.now());
  }

  public static String timed(Instant made) {
    UUID random = UUID.randomUUID();
    long high = made.toEpochMilli() << 16 | 0x7000 | (random.getMostSignificantBits() & 0xfff);
    return new UUID(high, random.getLeastSignificantBits()).toString();
  }

  public static String opaque() {
    return "key-" + UUID.randomUUID();
  }
}
