package io.tenure.client;

import java.util.UUID;

/** Makes the keys under which calls are retried. */
final class IdempotencyKeys {
  private IdempotencyKeys() {}

  /** A UUIDv7 carries the time, so the cluster can usually tell that it is new without a lookup. */
  static String timed() {
    UUID random = UUID.randomUUID();
    long high =
        (System.currentTimeMillis() << 16) | 0x7000 | (random.getMostSignificantBits() & 0xfff);
    return new UUID(high, random.getLeastSignificantBits()).toString();
  }

  /** This one carries no time, and so works however wrong this machine's clock is. */
  static String random() {
    return UUID.randomUUID().toString();
  }
}
