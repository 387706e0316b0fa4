package io.tenure.bench;

import io.tenure.bench.report.Report;
import io.tenure.bench.report.Table;
import io.tenure.bench.scenario.Findings;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Where a report goes. */
final class Output {
  @Option(
      names = "--json",
      paramLabel = "FILE",
      description = "Writes the whole report here, with its histograms and timeline.")
  Path json;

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
      report.write(json);
    }
    return report.isScored() ? 0 : Main.WRONG_ANSWER;
  }
}
