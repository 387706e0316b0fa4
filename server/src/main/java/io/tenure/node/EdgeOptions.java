package io.tenure.node;

import static io.tenure.node.NodeOptions.require;

import picocli.CommandLine.Option;

/** What an operator can set on an edge. */
final class EdgeOptions {
  @Option(
      names = "--edge-threads",
      paramLabel = "N",
      description = "Edge: threads for clients. Default: one for every six cores.")
  int threads = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 6);

  void check() {
    require(threads > 0 && threads <= 256, "--edge-threads must be positive, and at most 256");
  }
}
