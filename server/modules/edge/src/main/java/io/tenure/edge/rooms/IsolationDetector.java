package io.tenure.edge.rooms;

import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.cluster.Layout;
import io.tenure.wire.Address;
import io.tenure.wire.Group;
import io.tenure.wire.Ping;
import java.time.Duration;
import java.util.List;

/**
 * Notices that a lane is cut off from the rest of its cluster, so that its sockets can be sent to
 * another edge. While a question to a group is overdue, or an owner is suspended, the lane asks
 * each of that group's replicas who leads. If no node of another region says anything for long, no
 * majority is in reach.
 *
 * <p>An outage of all other regions looks the same. Clients then resume for nothing, and lose
 * nothing.
 */
public final class IsolationDetector {
  private static final Duration LIMIT = Duration.ofSeconds(20);
  private static final Duration BETWEEN_VERDICTS = Duration.ofSeconds(1);

  /** A host repeats its warning more often than this. A failover is mostly over by then. */
  private static final Duration WARNING_LASTS = Duration.ofSeconds(3);

  private static final int PINGS_PER_SECOND = 8;

  private final Context context;
  private final GroupClient groupClient;
  private Duration warningLeft = Duration.ZERO;
  private int nextToPing;

  /** It is counted in ticks, so that a pause of this process does not pass for silence. */
  private Duration silence = Duration.ZERO;

  public IsolationDetector(Context context, GroupClient groupClient) {
    this.context = context;
    this.groupClient = groupClient;
  }

  /** A leader that is cut off together with this edge may go on answering its questions. */
  public void ownerIsSuspended(int shard) {
    warningLeft = WARNING_LASTS;
    if (silence.compareTo(WARNING_LASTS) > 0) {
      groupClient.leaders().doubt(shard);
    }
  }

  public void heardFrom(String node) {
    if (!silence.isZero() && isOutside(node)) {
      silence = Duration.ZERO;
    }
  }

  /** Returns true about once a second for as long as the lane is cut off. */
  public boolean tick(Duration interval) {
    warningLeft = warningLeft.isPositive() ? warningLeft.minus(interval) : Duration.ZERO;
    boolean isInTrouble = warningLeft.isPositive() || groupClient.hasOverdueQuestion();
    long secondsBefore = silence.toSeconds();
    silence = isInTrouble ? silence.plus(interval) : Duration.ZERO;
    if (silence.toSeconds() > Math.max(secondsBefore, WARNING_LASTS.toSeconds())) {
      pingSomeHostsOutside();
    }
    if (silence.compareTo(LIMIT) < 0) {
      return false;
    }
    silence = LIMIT.minus(BETWEEN_VERDICTS);
    return context.layout().map().getNodesList().stream().anyMatch(it -> isOutside(it.getId()));
  }

  /** A group's replicas may all be down, while other nodes of their regions are within reach. */
  private void pingSomeHostsOutside() {
    List<String> hosts =
        context.layout().groups(Group.Kind.SHARD).stream()
            .flatMap(shard -> shard.getHostsList().stream())
            .distinct()
            .filter(this::isOutside)
            .toList();
    for (int i = 0; i < Math.min(hosts.size(), PINGS_PER_SECOND); i++) {
      nextToPing = (nextToPing + 1) % hosts.size();
      context.outbox().send(Address.host(hosts.get(nextToPing)), Ping.getDefaultInstance());
    }
  }

  /** In a cluster of one region, any other node is. */
  private boolean isOutside(String node) {
    Layout layout = context.layout();
    return layout.regions().size() + layout.sites().size() > 1
        ? !layout.regionOf(node).equals(context.self().getRegion())
        : !node.equals(context.self().getId());
  }
}
