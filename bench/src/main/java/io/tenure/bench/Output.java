package io.tenure.bench;

import io.tenure.bench.report.Report;
import io.tenure.bench.report.Table;
import io.tenure.bench.scenario.Findings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Where a report goes. */
final class Output {
  @Option(
      names = "--json",
      paramLabel = "FILE",
      description =
          "Writes the whole report here, with its histograms and timeline."
              + " A folder gets a new file for each rate and run.")
  Path json;

  void expectSeveral() throws IOException {
    if (json != null) {
      Files.createDirectories(json);
    }
  }

  /** Returns the exit code. */
  int publish(Findings findings, PrintWriter out) {
    out.append(findings.table()).flush();
    if (json != null) {
      findings.write(json);
    }
    return findings.isScored() ? 0 : Main.WRONG_ANSWER;
  }

  /** Returns the exit code. */
  int publish(Report report, PrintWriter out) {
    out.append(Table.of(report)).flush();
    if (json != null) {
      String name =
          "%.0f-%d.json".formatted(report.load(), report.generators().getFirst().startedAtMillis());
      report.write(Files.isDirectory(json) ? json.resolve(name) : json);
    }
    return report.isScored() ? 0 : Main.WRONG_ANSWER;
  }
}
