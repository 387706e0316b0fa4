package io.tenure.admin;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.cluster.Duties;
import io.tenure.wire.Address;
import io.tenure.wire.Group;
import io.tenure.wire.Hashes;
import io.tenure.wire.Leader;
import io.tenure.wire.Ping;
import io.tenure.wire.WhoLeads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds out, for an edge's {@code /readyz}, which groups have a leader and which shards a host that
 * this edge can reach. It asks them directly, because the coordinator may be down too, and does not
 * know when it is the edge that is cut off.
 *
 * <p>Every edge asking every group would be all-to-all traffic. So an edge watches a fixed sample,
 * which in a small cluster is everything, and asks only whoever answered the last time.
 */
final class ReachabilityProbe {
  static final Duration ROUND = Duration.ofSeconds(2);
  static final int MOST_SHARDS = 12;
  static final int MOST_PARTITIONS = 6;

  /**
   * The first miss only shows that the last leader or host is gone. The rest outlast an election.
   */
  private static final int ROUNDS_MISSED_WHEN_DOWN = 3;

  /**
   * A group's leader, or any one of a shard's hosts. Rounds are counted, so our own pause is not.
   */
  private final class Target {
    private String node = "";
    private int roundsUnanswered;
    private long heardNanos = context.nanoTime();

    List<String> whomToAsk(List<String> candidates) {
      boolean isKnown = roundsUnanswered == 0 && candidates.contains(node);
      roundsUnanswered++;
      return isKnown ? List.of(node) : candidates;
    }

    void heardFrom(String answering) {
      node = answering;
      roundsUnanswered = 0;
      heardNanos = context.nanoTime();
    }

    /** The latest round is still open, and so has not been missed. */
    boolean isDown() {
      return roundsUnanswered > ROUNDS_MISSED_WHEN_DOWN;
    }
  }

  private record Watched(Group group, Target leader, Target host) {
    boolean isShard() {
      return group.getKind() == Group.Kind.SHARD;
    }
  }

  private final Context context;
  private Map<Integer, Watched> watched = Map.of();
  private volatile Reachability reachability = Reachability.UNKNOWN;

  ReachabilityProbe(Context context) {
    this.context = context;
  }

  void start() {
    context.loop().every(ROUND, this::askAll);
  }

  /** Any thread may ask. */
  Reachability reachability() {
    return reachability;
  }

  void receive(Address from, Message message) {
    switch (message) {
      // A follower may name a leader that is dead, so only a replica's word for itself counts.
      case Leader leader when leader.getNode().equals(from.node()) -> {
        if (watched.containsKey(leader.getGroup())) {
          watched.get(leader.getGroup()).leader.heardFrom(from.node());
        }
      }
      case Ping _ ->
          watched.values().stream()
              .filter(each -> each.group.getHostsList().contains(from.node()))
              .forEach(each -> each.host.heardFrom(from.node()));
      default -> {}
    }
    if (!reachability.outages().isEmpty() || !reachability.isKnown()) {
      judge();
    }
  }

  private void askAll() {
    chooseSample();
    Set<String> hosts = new LinkedHashSet<>();
    for (Watched each : watched.values()) {
      for (String node : each.leader.whomToAsk(Duties.votersOf(each.group))) {
        Address replica = Address.replica(node, each.group.getId());
        context.outbox().send(replica, WhoLeads.getDefaultInstance());
      }
      if (each.isShard()) {
        hosts.addAll(each.host.whomToAsk(each.group.getHostsList()));
      }
    }
    hosts.forEach(host -> context.outbox().send(Address.host(host), Ping.getDefaultInstance()));
    judge();
  }

  private void chooseSample() {
    Map<Integer, Watched> next = new TreeMap<>();
    Stream.concat(
            sample(Group.Kind.SHARD, MOST_SHARDS), sample(Group.Kind.PARTITION, MOST_PARTITIONS))
        .forEach(
            group -> {
              Watched known = watched.get(group.getId());
              next.put(
                  group.getId(),
                  known == null
                      ? new Watched(group, new Target(), new Target())
                      : new Watched(group, known.leader, known.host));
            });
    watched = next;
  }

  /** Each edge has a sample of its own, and an added group changes at most one of it. */
  private Stream<Group> sample(Group.Kind kind, int most) {
    long self = Hashes.of(context.self().getId());
    return context.layout().groups(kind).stream()
        .filter(Group::getFounded)
        .sorted(comparingLong(group -> Hashes.mix(self + group.getId())))
        .limit(most);
  }

  private void judge() {
    List<Watched> shards = watched.values().stream().filter(Watched::isShard).toList();
    List<Watched> partitions = watched.values().stream().filter(it -> !it.isShard()).toList();
    long down = shards.stream().filter(it -> it.leader.isDown() || it.host.isDown()).count();
    List<String> outages = new ArrayList<>();
    describe(shards, Watched::leader, "leader", "Their objects cannot be served here.", outages);
    describe(shards, Watched::host, "host", "Their objects cannot be served here.", outages);
    describe(partitions, Watched::leader, "leader", "Some new names cannot be made.", outages);
    if (!outages.isEmpty()) {
      outages.add("Run ./tenure status to see why, and what to do.");
    }
    long unheard =
        shards.stream().filter(it -> it.leader.node.isEmpty() && !it.leader.isDown()).count();
    reachability =
        new Reachability(
            down == 0 || 2 * down < shards.size(),
            List.copyOf(outages),
            reachability.isKnown() || 2 * unheard < shards.size());
  }

  private void describe(
      List<Watched> groups,
      Function<Watched, Target> target,
      String what,
      String effect,
      List<String> outages) {
    List<Watched> down = groups.stream().filter(each -> target.apply(each).isDown()).toList();
    if (!down.isEmpty()) {
      long silentNanos =
          down.stream()
              .mapToLong(each -> context.nanoTime() - target.apply(each).heardNanos)
              .min()
              .orElseThrow();
      outages.add(
          "For %d s this edge has reached no %s of %s, of the %d %s that it watches. %s"
              .formatted(
                  NANOSECONDS.toSeconds(silentNanos),
                  what,
                  Words.groups(down.stream().map(each -> each.group.getId()).toList()),
                  groups.size(),
                  down.getFirst().isShard() ? "shards" : "directory partitions",
                  effect));
    }
  }
}
