package io.tenure.wire;

/** How one request to found a cluster has ended. The reasons are in words for an operator. */
public sealed interface InitOutcome {
  /** The coordinators have been told to found it. Ask again until it exists. */
  record Ordered() implements InitOutcome {}

  /** The node that was asked belongs to this cluster, whoever founded it. */
  record Exists(String cluster) implements InitOutcome {}

  /** Nothing was done, because some node has not answered. It may only be starting. */
  record Unanswered(String why) implements InitOutcome {}

  /** Nothing was done, and an operator has to change something first. */
  record Refused(String why) implements InitOutcome {}
}
