package io.tenure.testkit;

import java.time.Duration;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/**
 * How long to wait for something that carries no promise of speed. It is generous, because it only
 * decides how soon a broken test fails. A test that checks a promised time measures it itself.
 */
public final class Patience {
  public static final Duration LIMIT = Duration.ofSeconds(90);

  /** For a build or a whole suite of tests, which computes for over a minute on busy cores. */
  public static final Duration BUILD_LIMIT = Duration.ofMinutes(5);

  private Patience() {}

  public static ConditionFactory await(String what) {
    return Awaitility.await(what)
        .atMost(LIMIT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(100))
        .pollInSameThread()
        .dontCatchUncaughtExceptions();
  }

  /** For when the passing of time is itself part of the test. */
  public static void letPass(Duration time) {
    Unchecked.run(() -> Thread.sleep(time));
  }
}
