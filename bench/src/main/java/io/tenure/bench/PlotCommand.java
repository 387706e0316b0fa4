package io.tenure.bench;

import io.tenure.bench.plot.Plots;
import io.tenure.bench.plot.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "plot", description = "Draws reports as SVG, each version in a colour of its own.")
final class PlotCommand implements Callable<Integer> {
  @Option(names = "--load", paramLabel = "FILE", description = "Draws waits against load.")
  Path load;

  @Option(names = "--time", paramLabel = "FILE", description = "Draws goodput and p99 over time.")
  Path time;

  @Parameters(
      arity = "1..*",
      paramLabel = "VERSION",
      description = "What --json wrote: a file, or a folder of them. Its name is the label.")
  List<Path> paths;

  @Override
  public Integer call() throws IOException {
    if (load == null && time == null) {
      throw new IllegalArgumentException("name a file to draw in, with --load or --time");
    }
    List<Version> versions = new ArrayList<>();
    for (Path path : paths) {
      versions.add(Version.read(path));
    }
    if (load != null) {
      Files.writeString(load, Plots.againstLoad(versions));
    }
    if (time != null) {
      Files.writeString(time, Plots.overTime(versions));
    }
    return 0;
  }
}
