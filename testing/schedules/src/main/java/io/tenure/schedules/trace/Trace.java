package io.tenure.schedules.trace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.FormatMethod;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.Scheduler;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The story of one schedule, a line for each event, with the nodes' own logs in between. */
public final class Trace {
  private final PrintStream out;
  private final Map<Violation, String> violations = new EnumMap<>(Violation.class);
  private final Set<String> reported = new HashSet<>();
  private final Map<RarePath, Integer> counts = new EnumMap<>(RarePath.class);
  private final List<Consumer<RarePath>> listeners = new ArrayList<>();

  public Trace(PrintStream out) {
    this.out = out;
  }

  public static String seconds(long nanos) {
    return "%.3f".formatted(nanos / 1e9);
  }

  /** Something that was done to the cluster. */
  @FormatMethod
  public void fault(String format, Object... arguments) {
    line("FAULT", format.formatted(arguments));
  }

  /** Something that the cluster did. */
  @FormatMethod
  public void event(String format, Object... arguments) {
    line("event", format.formatted(arguments));
  }

  /** Only the first of each kind for each subject, a group or a node, is written down. */
  public void violation(Violation kind, String subject, String what) {
    if (reported.add(kind + subject)) {
      line("VIOLATION", "%s: %s: %s".formatted(kind, subject, what));
      violations.putIfAbsent(
          kind, "at %s s, %s: %s".formatted(seconds(Clock.nowNanos()), subject, what));
    }
  }

  public void count(RarePath path) {
    counts.merge(path, 1, Integer::sum);
    listeners.forEach(listener -> listener.accept(path));
  }

  /** The listener is called inside a node's code, and must not block. */
  public void onRarePath(Consumer<RarePath> listener) {
    listeners.add(listener);
  }

  public boolean isSafetyBroken() {
    return violations.keySet().stream().anyMatch(Violation::breaksSafety);
  }

  /** The first of each kind. */
  public Map<Violation, String> violations() {
    return violations;
  }

  public Map<RarePath, Integer> counts() {
    return counts;
  }

  /** A stream whose lines appear in the trace under the name of the process that wrote them. */
  public PrintStream nodeLogs() {
    var pending = new ByteArrayOutputStream();
    var lines =
        new OutputStream() {
          @Override
          public void write(int character) {
            if (character == '\n') {
              line(Scheduler.currentProcess().name(), "  " + pending.toString(UTF_8));
              pending.reset();
            } else {
              pending.write(character);
            }
          }
        };
    return new PrintStream(lines, true, UTF_8);
  }

  private void line(String source, String text) {
    out.printf("%8s %-6s %s%n", seconds(Clock.nowNanos()), source, text);
  }
}
