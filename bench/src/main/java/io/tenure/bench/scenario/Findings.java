package io.tenure.bench.scenario;

import io.tenure.bench.report.Waits;
import io.tenure.bench.workload.Settings;
import java.nio.file.Path;
import java.util.Locale;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A scenario's report: a line for each finding, and more detail as JSON. */
public final class Findings {
  private final ObjectNode json = JsonMapper.shared().createObjectNode();
  private final ObjectNode lines = json.putObject("findings");
  private final WrongAnswers wrong;

  public Findings(Settings settings, WrongAnswers wrong) {
    this.wrong = wrong;
    settings.values().forEach(json.putObject("settings")::put);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  public void add(String label, String format, Object... values) {
    lines.put(label, String.format(Locale.ROOT, format, values).replace("Infinity", "never"));
  }

  public static String percentiles(Waits waits) {
    return String.format(
        Locale.ROOT,
        "p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms",
        waits.percentileMillis(50),
        waits.percentileMillis(99),
        waits.percentileMillis(99.9),
        waits.percentileMillis(100));
  }

  /** For what is too long for the table. */
  public ObjectNode detail() {
    return json;
  }

  public boolean isScored() {
    return wrong.count() == 0;
  }

  public String table() {
    StringBuilder table = new StringBuilder();
    lines.forEachEntry(
        (label, line) -> table.append("%-14s %s%n".formatted(label, line.asString())));
    wrong.examples().forEach(example -> table.append("WRONG %s%n".formatted(example)));
    return table
        + (isScored() ? "No wrong answer.%n" : "NO SCORE: %d wrong.%n").formatted(wrong.count());
  }

  public void write(Path file) {
    json.put("wrongAnswers", wrong.count());
    JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValue(file, json);
  }
}
