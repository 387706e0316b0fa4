package io.tenure.bench.plot;

import io.tenure.bench.report.Aftermath;
import io.tenure.bench.report.Report;
import io.tenure.bench.workload.Incident;
import io.tenure.bench.workload.Settings;
import io.tenure.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** A moment or a stretch of a run that has a name. */
record Mark(double fromSeconds, double toSeconds, String words) {
  /** Where several runs are drawn, each recovered in its own time, so only the loss is marked. */
  static List<Mark> faultsOf(List<Report> runs) {
    return runs.stream()
        .filter(run -> run.tally().hasFaults())
        .flatMap(run -> faultsOf(run, /* withRecovery= */ runs.size() == 1).stream())
        .distinct()
        .sorted(Comparator.comparingDouble(Mark::fromSeconds))
        .toList();
  }

  private static List<Mark> faultsOf(Report run, boolean withRecovery) {
    List<Mark> marks = new ArrayList<>();
    for (Incident fault : Workload.of(new Settings(run.subject().settings())).incidents()) {
      Mark loss = at(fault.at().toMillis() / 1000.0, fault.victim() + " is lost");
      Aftermath aftermath = run.tally().aftermath(fault.label());
      marks.add(withRecovery && aftermath.recovery().count() > 0 ? loss.until(aftermath) : loss);
      fault
          .until()
          .ifPresent(end -> marks.add(at(end.toMillis() / 1000.0, fault.victim() + " returns")));
    }
    return marks;
  }

  private static Mark at(double seconds, String words) {
    return new Mark(seconds, seconds, words);
  }

  private Mark until(Aftermath aftermath) {
    double lateMillis = aftermath.delay().count() > 0 ? aftermath.delay().percentileMillis(50) : 0;
    double struck = fromSeconds + lateMillis / 1000;
    double took = aftermath.recovery().percentileMillis(100) / 1000;
    return Double.isFinite(took)
        ? new Mark(
            struck,
            struck + took,
            String.format(Locale.ROOT, "%s: all back in %.2f s", words, took))
        : at(struck, words + ": some writes time out");
  }
}
