package io.tenure.client;

import java.time.Duration;

/** What may differ from one call to the next. The key and the home are null unless chosen. */
record CallOptions(Duration timeout, String key, String home, boolean quorum) {
  static Duration requirePositive(Duration time) {
    if (!time.isPositive()) {
      throw new IllegalArgumentException("a time limit must be positive, not " + time);
    }
    return time;
  }
}
