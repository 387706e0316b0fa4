package io.tenure.raft;

import java.util.concurrent.Future;

/**
 * Finds out whether a node's copy of the cluster map is current. The copy that a node starts from
 * is as old as its disk, and may list replicas that have long been replaced.
 */
@FunctionalInterface
public interface MapConfirmer {
  /**
   * The result is done once the group's replica has been {@linkplain Replicas#ensure given} a map
   * that was the coordinators' at some moment after this call. It does not block.
   */
  Future<?> confirmFor(int group);
}
