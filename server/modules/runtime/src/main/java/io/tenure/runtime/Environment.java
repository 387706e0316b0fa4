package io.tenure.runtime;

import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * What object code learns from outside its own state: its configuration, and the time.
 *
 * @param elapsedNanos the clock of its timers, which nobody can set
 */
public record Environment(
    Map<String, String> config, InstantSource clock, LongSupplier elapsedNanos) {
  public static final Environment EMPTY = of(Map.of());

  /** For a test, whose timers go by the one clock that it moves. */
  public Environment(Map<String, String> config, InstantSource clock) {
    this(config, clock, () -> TimeUnit.MILLISECONDS.toNanos(clock.millis()));
  }

  public static Environment of(Map<String, String> config) {
    return new Environment(Map.copyOf(config), InstantSource.system(), System::nanoTime);
  }

  /** A null fallback means that the value is required. */
  public String valueOf(String name, String fallback) {
    String value = config.getOrDefault(name, fallback);
    if (value == null) {
      throw new Violation("nothing is configured under the name '" + Limits.shorten(name) + "'");
    }
    return value;
  }

  /** The values may be secrets, so only the names are shown. */
  @Override
  public String toString() {
    return "Environment" + config.keySet();
  }
}
