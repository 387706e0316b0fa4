package io.tenure.wire;

/** What nodes and those who start them say about a cluster's id. */
public final class ClusterIds {
  /** Part of the {@code /readyz} of a node that has met a cluster which it may not join. */
  public static final String ADVICE =
      "restart this node with --cluster-id, which ./tenure cluster-id prints";

  private ClusterIds() {}
}
