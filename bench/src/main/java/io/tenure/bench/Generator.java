package io.tenure.bench;

import io.tenure.bench.report.Report;
import java.io.IOException;
import java.time.Instant;

/** The phases of a run, in their order, whether this process does the work or its children. */
interface Generator extends AutoCloseable {
  void setUp() throws IOException, InterruptedException;

  void wake() throws IOException, InterruptedException;

  /**
   * {@code rate} is that of all parts together. It may follow {@link #wake} any number of times.
   */
  Report measure(Instant start, double rate) throws IOException, InterruptedException;

  @Override
  void close() throws IOException;
}
