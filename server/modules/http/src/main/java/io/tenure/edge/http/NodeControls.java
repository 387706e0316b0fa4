package io.tenure.edge.http;

import io.tenure.admin.BackupRelay;
import io.tenure.admin.ClusterControls;
import io.tenure.admin.FoundingControls;
import io.tenure.admin.VouchRefusal;
import io.tenure.backup.open.Feed;
import io.tenure.code.DeployRelay;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What any node tells, and lets be done, over HTTP. Any thread may call it. */
public interface NodeControls {
  /** Why some role of the node cannot serve, or could not stand in for a peer; empty if all can. */
  List<String> obstacles();

  /** Those of the obstacles for which clients should be sent to another edge. */
  default List<String> edgeObstacles() {
    return obstacles();
  }

  /** What is down, although this node can serve. */
  default List<String> warnings() {
    return List.of();
  }

  /** Which web pages may use this node. */
  OriginPolicy originPolicy();

  default HttpSecurity httpSecurity() {
    return HttpSecurity.OPEN;
  }

  /** Stores refuse to show state to a certificate that lacks the host role. */
  default boolean mayReadStoredState() {
    return true;
  }

  /** In Prometheus's text format. */
  String metrics();

  /** Takes the operator's word for this node's disk, and returns the groups that were waiting. */
  List<Integer> vouch(Set<String> givenUp) throws VouchRefusal;

  /** Empty until the node has started, and for good if its certificate does not allow it. */
  default Optional<BackupRelay> backupRelay() {
    return Optional.empty();
  }

  /** Empty until the node has started. */
  default Optional<Feed> feed() {
    return Optional.empty();
  }

  /** Empty until the node has started, and for good unless it is an edge. */
  default Optional<DeployRelay> deployRelay() {
    return Optional.empty();
  }

  /** Empty until the node has started. */
  default Optional<FoundingControls> founding() {
    return Optional.empty();
  }

  /** Empty until the node has started. */
  Optional<ClusterControls> cluster();
}
