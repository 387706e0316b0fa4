package io.tenure.runtime;

import java.time.InstantSource;
import java.util.Map;

/** What object code learns from outside its own state: its configuration, and the time. */
public record Environment(Map<String, String> config, InstantSource clock) {
  public static final Environment EMPTY = of(Map.of());

  public static Environment of(Map<String, String> config) {
    return new Environment(Map.copyOf(config), InstantSource.system());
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
