package io.tenure.bench.roofline;

import io.netty.channel.epoll.Epoll;
import io.tenure.bench.workload.Geography;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a {@link MinimalCluster} until the process ends or its thread is interrupted. */
@Command(
    name = "roofline",
    description =
        "Runs a minimal replicated counter, to compare costs with."
            + " Drive it with: ./tenure bench counters --cluster FOLDER")
public final class RooflineCommand implements Callable<Integer> {
  @Option(
      names = "--data",
      paramLabel = "FOLDER",
      required = true,
      description = "For its logs and its cluster.json. It should be on a real disk.")
  Path data;

  @Option(names = "--rtt", paramLabel = "MILLIS", description = "Round trips, like 30,80,150.")
  String roundTrips = "";

  @Option(
      names = "--beat",
      paramLabel = "MILLIS",
      description = "The least time between two batches. Default: 2.")
  double beatMillis = 2;

  @Override
  public Integer call() throws IOException {
    if (!Epoll.isAvailable()) {
      throw new IllegalStateException("the roofline needs Linux's epoll");
    }
    Geography geography = Geography.of(new TreeSet<>(List.of("a", "b", "c")), roundTrips);
    try (var _ = new MinimalCluster(data, geography, (long) (beatMillis * 1e6))) {
      new CountDownLatch(1).await();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return 0;
  }
}
