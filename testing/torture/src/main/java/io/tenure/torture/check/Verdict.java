package io.tenure.torture.check;

import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the checks found, and how much they looked at: a promise never put to the test says so. */
public final class Verdict {
  private static final int EXAMPLES_PER_PROMISE = 3;

  private final Map<Promise, Long> checks = new EnumMap<>(Promise.class);
  private final List<Violation> violations = new ArrayList<>();
  private final Map<String, Long> longestWaitMicros = new TreeMap<>();

  /** Counts one check, and keeps a violation unless it held. Returns whether it held. */
  boolean require(Promise promise, boolean held, String otherwise, Entry... evidence) {
    checks.merge(promise, 1L, Long::sum);
    if (!held) {
      violations.add(new Violation(promise, otherwise, List.of(evidence)));
    }
    return held;
  }

  void waited(String fault, long micros) {
    longestWaitMicros.merge(fault, micros, Math::max);
  }

  /** Takes in another run's findings. */
  public void add(Verdict other) {
    other.checks.forEach((promise, count) -> checks.merge(promise, count, Long::sum));
    violations.addAll(other.violations);
    other.longestWaitMicros.forEach(this::waited);
  }

  public boolean passed() {
    return violations.isEmpty();
  }

  /** The violations, earliest first. */
  public List<Violation> violations() {
    return violations.stream()
        .sorted(Comparator.comparingLong(found -> found.evidence().getLast().atMicros()))
        .toList();
  }

  /** The longest that a probed object went without acknowledging a write, by fault. */
  public Map<String, Long> longestWaitMicros() {
    return new TreeMap<>(longestWaitMicros);
  }

  /** One line a promise. */
  public String table() {
    var text = new StringBuilder();
    for (Promise promise : Promise.values()) {
      long broken = violationsOf(promise).size();
      long count = checks.getOrDefault(promise, 0L);
      String result =
          broken > 0
              ? "BROKEN in %,d of %,d checks".formatted(broken, count)
              : count > 0 ? "held in %,d checks".formatted(count) : "not put to the test";
      text.append("  %-18s %s%n".formatted(promise.title(), result));
    }
    return text.toString();
  }

  /** The first few violations of each promise, with their evidence. */
  public String examples() {
    var text = new StringBuilder();
    for (Promise promise : Promise.values()) {
      for (Violation found : violationsOf(promise).stream().limit(EXAMPLES_PER_PROMISE).toList()) {
        text.append("%s: %s%n".formatted(promise.title(), found.what()));
        found.evidence().forEach(entry -> text.append("    %.600s%n".formatted(entry.line())));
      }
    }
    return text.toString();
  }

  private List<Violation> violationsOf(Promise promise) {
    return violations().stream().filter(found -> found.promise() == promise).toList();
  }
}
