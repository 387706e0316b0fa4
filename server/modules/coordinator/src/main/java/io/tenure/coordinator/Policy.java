package io.tenure.coordinator;

import io.tenure.wire.Timeouts;
import java.time.Duration;

/**
 * What the operator decides about the map.
 *
 * @param initialStores the first groups are laid out once so many stores have joined
 * @param partitions of the directory; fixed for the life of the cluster
 * @param shardsPerStore how many shards each store leads
 * @param repairAfter a node that is silent for this long is taken to be gone for good
 * @param failureTimeout the setting from which the {@link Timeouts} follow
 */
public record Policy(
    int initialStores,
    int partitions,
    int shardsPerStore,
    Duration repairAfter,
    Duration failureTimeout) {
  public Policy(int initialStores, int partitions, int shardsPerStore, Duration repairAfter) {
    this(initialStores, partitions, shardsPerStore, repairAfter, Timeouts.DEFAULT_SETTING);
  }
}
