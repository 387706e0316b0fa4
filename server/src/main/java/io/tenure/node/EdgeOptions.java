package io.tenure.node;

import static io.tenure.node.NodeOptions.require;

import java.time.Duration;
import picocli.CommandLine.Option;

/** What an operator can set on an edge. */
final class EdgeOptions {
  private static final int MOST_THREADS = 256;

  @Option(
      names = "--edge-threads",
      paramLabel = "N",
      description = "Edge: threads for clients. Default: one for every two cores.")
  private Integer threads;

  int threads(int cores) {
    if (Integer.getInteger("klanes") != null) return Integer.getInteger("klanes");
    return threads == null ? Math.min(Math.ceilDiv(cores, 2), MOST_THREADS) : threads;
  }

  @Option(
      names = "--stop-notice",
      paramLabel = "TIME",
      defaultValue = "1s",
      description =
          "Edge: after SIGTERM, how long it fails /readyz and yet serves as usual. Default: ${DEFAULT-VALUE}.")
  Duration stopNotice;

  void check() {
    require(
        threads == null || (threads > 0 && threads <= MOST_THREADS),
        "--edge-threads must be positive, and at most 256");
  }
}
