package io.tenure.system.contract;

import io.tenure.system.Clusters;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;

/**
 * For tests that harm no process and use fresh names, and so can share the default cluster. It runs
 * until the JVM exits.
 */
abstract class OnSharedCluster {
  static final Cluster CLUSTER = start();

  final Client edge = CLUSTER.edge("a");
  final Client otherEdge = CLUSTER.edge("b");

  private static Cluster start() {
    Cluster cluster = Clusters.start("shared");
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
    return cluster;
  }
}
