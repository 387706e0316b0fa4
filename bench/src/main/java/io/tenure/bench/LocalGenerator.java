package io.tenure.bench;

import io.tenure.bench.drive.Run;
import io.tenure.bench.report.Report;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** A run in this process, with what its report has to say about it. */
record LocalGenerator(
    Run run,
    Report.Subject subject,
    Part part,
    long seed,
    String namePrefix,
    Map<String, Long> serverPids)
    implements Generator {

  @Override
  public void setUp() throws InterruptedException {
    run.setUp();
  }

  @Override
  public void wake() throws InterruptedException {
    run.wake();
  }

  @Override
  public Report measure(Instant start, double rate) throws InterruptedException {
    Run.Outcome outcome = run.measure(start, rate / part.count(), serverPids);
    Report.Generator generator =
        new Report.Generator(
            part.toString(),
            seed,
            namePrefix,
            start.toEpochMilli(),
            outcome.generatorCores(),
            outcome.serverCores());
    return new Report(subject.at(rate), List.of(generator), outcome.tally(), Map.of());
  }

  @Override
  public void close() {
    run.close();
  }
}
