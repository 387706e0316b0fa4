package io.tenure.bench;

import io.tenure.bench.drive.Books;
import io.tenure.bench.drive.Plan;
import io.tenure.bench.report.Report;
import io.tenure.bench.workload.Usage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;

/** A run on objects that were stored earlier. It keeps their books for the next. */
final class StoredGenerator implements Generator {
  private final LocalGenerator local;
  private final Plan plan;
  private final Path file;
  private Usage usage;

  StoredGenerator(LocalGenerator local, Plan plan, Path file) {
    this.local = local;
    this.plan = plan;
    this.file = file;
    this.usage = plan.earlier();
  }

  @Override
  public void setUp() throws InterruptedException {
    local.run().takeOver();
  }

  @Override
  public void wake() throws InterruptedException {
    local.wake();
  }

  @Override
  public Report measure(Instant start, double rate) throws IOException, InterruptedException {
    usage = usage.plusRun(plan.workload(), rate / local.part().count());
    Books.of(plan, usage).write(file);
    Report report = local.measure(start, rate);
    Books.of(plan, usage).write(file);
    return report;
  }

  @Override
  public void close() {
    local.close();
  }
}
