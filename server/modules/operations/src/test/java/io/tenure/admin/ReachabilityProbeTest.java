package io.tenure.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Leader;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Ping;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Shard N has the replicas aN, bN and cN, of which the first leads, and the hosts hN and sN. */
class ReachabilityProbeTest {
  private final ManualLoop loop = new ManualLoop();
  private final Map<Integer, String> leaders = new HashMap<>();
  private final Set<String> dead = new HashSet<>();
  private ReachabilityProbe probe;
  private int messages;

  @Test
  void aFewShardsHaveNoLeader_theyAreNamedAndTheEdgeStaysInService() {
    watch(4);

    leaders.put(2, "");
    loop.runFor(10_000);

    assertThat(probe.reachability().servesMost()).isTrue();
    assertThat(probe.reachability().outages().getFirst())
        .startsWith("For 10 s this edge has reached no leader of group 2, of the 4 shards");
  }

  @Test
  void halfTheShardsLackALeaderOrAHost_theEdgeIsOutOfServiceUntilOneIsBack() {
    watch(4);

    dead.addAll(List.of("a1", "h2", "s2"));
    loop.runFor(10_000);

    assertThat(probe.reachability().servesMost()).isFalse();
    assertThat(probe.reachability().outages().toString())
        .contains("no leader of group 1", "no host of group 2", "./tenure status");
    leaders.put(1, "b1");
    loop.runFor(ReachabilityProbe.ROUND.toMillis());
    assertThat(probe.reachability().servesMost()).isTrue();
  }

  @Test
  void aRegionFailsOverWithinFourSeconds_nothingIsEverReported() {
    watch(1);

    dead.addAll(List.of("a1", "h1"));
    for (int second = 0; second < 20; second++) {
      leaders.put(1, second < 4 ? "a1" : "b1");
      loop.runFor(1000);
      assertThat(probe.reachability()).isEqualTo(Reachability.ALL);
    }
  }

  @Test
  void thereAreHundredsOfShards_aRoundStaysSmall() {
    watch(300);

    messages = 0;
    loop.runFor(ReachabilityProbe.ROUND.toMillis());

    assertThat(messages).isEqualTo(2 * ReachabilityProbe.MOST_SHARDS);
  }

  @Test
  void allNodesRestart_reachIsUnknownUntilMostShardsHaveLeaders() {
    start(3);
    leaders.putAll(Map.of(1, "", 2, ""));
    loop.runFor(5000);
    assertThat(probe.reachability().isKnown()).isFalse();

    leaders.put(1, "a1");
    loop.runFor(ReachabilityProbe.ROUND.toMillis());
    assertThat(probe.reachability().isKnown()).isTrue();
  }

  private void watch(int shards) {
    start(shards);
    loop.runFor(10_000);
    assertThat(probe.reachability()).isEqualTo(Reachability.ALL);
  }

  private void start(int shards) {
    ClusterMap.Builder map = ClusterMap.newBuilder();
    for (int id = 1; id <= shards; id++) {
      map.addGroupsBuilder()
          .setId(id)
          .setKind(Group.Kind.SHARD)
          .setFounded(true)
          .addAllMembers(List.of("a" + id, "b" + id, "c" + id))
          .addAllHosts(List.of("h" + id, "s" + id));
      leaders.put(id, "a" + id);
    }
    var layout = new Layout(map.build());
    NodeInfo self = NodeInfo.newBuilder().setId("edge").build();
    probe =
        new ReachabilityProbe(
            new Context(self, Address.admin("edge"), loop, this::answer, null, () -> layout, null));
    probe.start();
  }

  private void answer(Address to, Message question) {
    messages++;
    int shard = Integer.parseInt(to.node().substring(1));
    Message answer =
        question instanceof Ping
            ? question
            : Leader.newBuilder().setGroup(shard).setNode(leaders.get(shard)).build();
    if (!dead.contains(to.node())) {
      loop.execute(() -> probe.receive(to, answer));
    }
  }
}
