package io.tenure.node;

import static io.tenure.node.NodeOptions.require;

import io.tenure.coordinator.Policy;
import io.tenure.wire.Generations;
import io.tenure.wire.Timeouts;
import java.time.Duration;
import picocli.CommandLine.Option;

/** What an operator can set on a coordinator. */
final class CoordinatorOptions {
  @Option(
      names = "--initial-stores",
      paramLabel = "N",
      description = "Coordinator: wait for so many stores to begin. Default: ${DEFAULT-VALUE}.")
  int initialStores = 3;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description =
          "Coordinator: of a new cluster's directory, for life. Default: half of --initial-stores, but from 6 to 48.")
  Integer partitions;

  @Option(
      names = "--shards-per-store",
      paramLabel = "N",
      description = "Coordinator: how many shards each store leads. Default: ${DEFAULT-VALUE}.")
  int shardsPerStore = 1;

  @Option(
      names = "--repair-after",
      defaultValue = "5m",
      description =
          "Coordinator: replace a node that is silent so long. Default: ${DEFAULT-VALUE}.")
  Duration repairAfter;

  @Option(
      names = "--failure-timeout",
      description =
          "Coordinator: a host that is silent for so long loses its objects, and the other timers follow"
              + " from it. Distant regions lengthen it. From 500ms to 3s. Default: 1500ms.")
  Duration failureTimeout = Timeouts.DEFAULT_SETTING;

  // Keeps a new cluster empty for a restore, even while clients retry at it. Off because the
  // cluster serves nothing until then. Give it to every node
  // of a cluster that is to be restored. The gain was not measured. See journal/backups.md and
  // journal/bugs/old-node-takes-over-the-new-cluster.md.
  @Option(
      names = "--await-restore",
      description =
          "Wait for ./tenure restore to found a new cluster and fill it. All three"
              + " coordinators need this."
              + " It has no effect on a node that has joined, or has --cluster-id.")
  boolean awaitsRestore;

  /** Of a cluster that is founded now. */
  long generation() {
    return awaitsRestore ? Generations.foundedAt(System.currentTimeMillis()) : 0;
  }

  Policy policy() {
    return new Policy(initialStores, partitions(), shardsPerStore, repairAfter, failureTimeout);
  }

  /** More of them create names faster, and each is one more peer for every host and edge. */
  private int partitions() {
    return partitions != null ? partitions : Math.clamp(initialStores / 2, 6, 48);
  }

  void check() {
    require(partitions() > 0, "--partitions must be positive");
    require(shardsPerStore > 0, "--shards-per-store must be positive");
    require(
        failureTimeout.compareTo(Timeouts.SHORTEST_SETTING) >= 0
            && failureTimeout.compareTo(Timeouts.LONGEST_SETTING) <= 0,
        "--failure-timeout must be from 500ms to 3s");
  }
}
