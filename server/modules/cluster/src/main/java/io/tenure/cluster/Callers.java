package io.tenure.cluster;

import io.tenure.wire.Address;
import io.tenure.wire.ClusterIds;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import java.time.Duration;
import java.util.List;

/**
 * The nodes of a cluster that have called a coordinator while neither it nor its seeds had a map.
 * It takes their map if it knows their cluster's id. Otherwise they may be left from a lost
 * cluster, and the operator has to decide.
 */
final class Callers {
  private static final long ASK_EVERY_NANOS = Duration.ofMillis(500).toNanos();

  private final Context context;
  private final Member.Owner owner;
  private long askedNanos;
  private int turn;

  Callers(Context context, Member.Owner owner) {
    this.context = context;
    this.owner = owner;
    this.askedNanos = context.nanoTime() - ASK_EVERY_NANOS;
  }

  /** There must be a caller. */
  void askForMap() {
    if (context.nanoTime() - askedNanos < ASK_EVERY_NANOS) {
      return;
    }
    askedNanos = context.nanoTime();
    List<NodeInfo> nodes = owner.callers().stream().map(Hello::getNode).toList();
    if (owner.knownCluster().isEmpty()) {
      owner.waitsBecause(
          ("nodes of an existing cluster, such as %s at %s, have called. For a new cluster, stop"
                  + " them and then restart the seeds. To join theirs, %s")
              .formatted(
                  nodes.getFirst().getId(), nodes.getFirst().getAddress(), ClusterIds.ADVICE));
      return;
    }
    owner.invite(owner.knownCluster());
    List<NodeInfo> sources = nodes.stream().filter(Member::mayPassOnMap).toList();
    if (!sources.isEmpty()) {
      String source = sources.get(Math.floorMod(turn++, sources.size())).getId();
      context.outbox().send(Address.member(source), IdSecrets.requestOf(context.self(), 0));
    }
  }
}
