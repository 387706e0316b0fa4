package io.tenure.bench.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.function.Consumer;

/** A run that follows a script, where an ordinary workload holds one rate. */
public interface Scenario {
  /** {@code prefix} begins the name of every object. */
  record Means(
      Path root,
      String prefix,
      long seed,
      int threads,
      InstantSource wallClock,
      Consumer<String> log) {}

  /** What it needs of a {@code ./tenure dev} that is started for it. */
  String devOptions();

  Findings play(Site site) throws IOException, InterruptedException;
}
