package io.tenure.cluster;

import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/**
 * The nodes of a cluster that have called a coordinator while neither it nor its seeds had a map.
 * It takes their map if that names it, and no second cluster has called. Otherwise they may only
 * have dialled an address that has changed hands, and the operator has to decide.
 */
final class Callers {
  private static final long ASK_EVERY_NANOS = Duration.ofMillis(500).toNanos();

  private final Context context;
  private final Member.Owner owner;
  private String invited = "";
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
    Collection<Hello> callers = owner.callers();
    List<NodeInfo> nodes = callers.stream().map(Hello::getNode).toList();
    owner.waitsBecause(
        ("nodes of an existing cluster, such as %s at %s, have called. This"
                + " node takes their map if it is in it. For a new cluster, stop them and then"
                + " restart the seeds")
            .formatted(nodes.getFirst().getId(), nodes.getFirst().getAddress()));
    List<String> clusters = callers.stream().map(Hello::getCluster).distinct().toList();
    invited = clusters.size() == 1 ? clusters.getFirst() : "";
    owner.invite(invited);
    List<NodeInfo> sources = nodes.stream().filter(Member::mayPassOnMap).toList();
    if (!invited.isEmpty() && !sources.isEmpty()) {
      String source = sources.get(Math.floorMod(turn++, sources.size())).getId();
      context.outbox().send(Address.member(source), IdSecrets.requestOf(context.self(), 0));
    }
  }

  boolean mayTake(ClusterMap map) {
    NodeInfo self = context.self();
    return !invited.isEmpty()
        && map.getCluster().equals(invited)
        && new Layout(map).regionOf(self.getId()).equals(self.getRegion());
  }
}
