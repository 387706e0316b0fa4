package io.tenure.cluster;

import java.time.Duration;

/** When a new measurement is worth a change of the map. */
public final class RoundTrips {
  private static final Duration MARGIN = Duration.ofMillis(2);

  private RoundTrips() {}

  /** Whether it is shorter by more than noise explains: by a tenth, and by 2 ms besides. */
  public static boolean isClearlyShorter(Duration one, Duration other) {
    return one.plus(one.dividedBy(10)).plus(MARGIN).compareTo(other) < 0;
  }

  public static boolean isClearlyShorter(int millis, int otherMillis) {
    return isClearlyShorter(Duration.ofMillis(millis), Duration.ofMillis(otherMillis));
  }
}
