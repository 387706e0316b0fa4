package io.tenure.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Outbox;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The seeds are the coordinators a, b and c. Nodes that have a map already are started with it. */
class JoiningTest {
  private static final List<NodeInfo> SEEDS =
      Stream.of("a", "b", "c").map(id -> info(id, Role.COORDINATOR)).toList();
  private static final NodeInfo STORE = info("a1", Role.STORE);
  private static final ClusterMap OLD = mapOf("old", "a", "b", "c");

  private final ManualLoop loop = new ManualLoop();
  private final Map<String, Member> members = new HashMap<>();

  private final class Node implements Member.Owner {
    final List<Hello> callers = new ArrayList<>();
    Layout layout;
    boolean awaitsRestore;
    boolean hasFounded;
    String whyItWaits = "";

    Node(NodeInfo info, ClusterMap map) {
      layout = new Layout(map);
      Address address = Address.member(info.getId());
      Outbox outbox =
          (to, message) -> {
            if (to.equals(Address.member(to.node())) && members.containsKey(to.node())) {
              loop.execute(() -> members.get(to.node()).receive(address, message));
            }
          };
      var meters = new SimpleMeterRegistry();
      var context =
          new Context(info, address, loop, outbox, new SplittableRandom(1), () -> layout, meters);
      members.put(info.getId(), new Member(context, this));
    }

    void isCalledBy(NodeInfo node, String cluster) {
      callers.add(Hello.newBuilder().setNode(node).setCluster(cluster).build());
    }

    String outcome() {
      return hasFounded ? "founded" : layout.map().getCluster();
    }

    @Override
    public Collection<NodeInfo> seedsMet() {
      return SEEDS;
    }

    @Override
    public int seedCount() {
      return SEEDS.size();
    }

    @Override
    public Collection<Hello> callers() {
      return callers;
    }

    @Override
    public boolean awaitsRestore() {
      return awaitsRestore;
    }

    @Override
    public void waitsBecause(String why) {
      whyItWaits = why;
    }

    @Override
    public void found(List<NodeInfo> founders) {
      hasFounded = true;
    }

    @Override
    public void adopt(ClusterMap map) {
      layout = new Layout(map);
    }

    @Override
    public Report.Builder duties() {
      return Report.newBuilder();
    }

    @Override
    public void refuse(String why) {
      throw new AssertionError(why);
    }
  }

  @Test
  void nobodyCalls_theSeedsListenForAWhile_andFoundACluster() {
    List<Node> seeds = emptySeeds();

    loop.runFor(2_900);
    assertThat(seeds).extracting(Node::outcome).containsOnly("");
    loop.runFor(300);
    assertThat(seeds).extracting(Node::outcome).containsOnly("founded");
  }

  @Test
  void storeOfTheirClusterCallsOneSeed_allThreeTakeItsMap() {
    List<Node> seeds = emptySeeds();
    loop.runFor(2_500);

    call(seeds.getLast(), OLD);

    assertThat(seeds).extracting(Node::outcome).containsOnly("old");
  }

  @Test
  void lastSeedStartsLate_andOnlyItIsCalled_theOthersHaveWaitedForIt() {
    List<Node> early = List.of(empty(0), empty(1));
    loop.runFor(10_000);
    Node last = empty(2);
    loop.runFor(2_000);

    call(last, OLD);

    assertThat(early).extracting(Node::outcome).containsOnly("old");
  }

  @Test
  void callersMapDoesNotNameThem_theyNeitherTakeItNorFound_andSayWhy() {
    List<Node> seeds = emptySeeds();

    call(seeds.getLast(), mapOf("unrelated", "x", "y", "z"));

    assertThat(seeds).extracting(Node::outcome).containsOnly("");
    assertThat(seeds.getLast().whyItWaits).contains("such as a1");
  }

  @Test
  void twoClustersCall_theSeedsChooseNeither() {
    List<Node> seeds = emptySeeds();
    seeds.getLast().isCalledBy(info("b1", Role.STORE), "older");

    call(seeds.getLast(), OLD);

    assertThat(seeds).extracting(Node::outcome).containsOnly("");
  }

  @Test
  void seedsAwaitARestore_theyIgnoreTheLostClustersCalls() {
    List<Node> seeds = emptySeeds();
    seeds.forEach(seed -> seed.awaitsRestore = true);

    call(seeds.getLast(), OLD);

    assertThat(seeds).extracting(Node::outcome).containsOnly("founded");
  }

  @Test
  void oneSeedIsDown_aCallerDoesNotSpeakForIt() {
    Node a = empty(0);
    empty(1);

    call(a, OLD);

    assertThat(a.outcome()).isEmpty();
  }

  @Test
  void nodeAwaitsARestore_itJoinsAServingClusterOnlyOnTheWordOfTwoSeeds() {
    Node a = empty(0);
    a.awaitsRestore = true;
    Node b = new Node(SEEDS.get(1), OLD);
    loop.runFor(10_000);
    assertThat(a.outcome()).isEmpty();
    assertThat(a.whyItWaits).contains("--await-restore");

    Node c = new Node(SEEDS.get(2), OLD);
    loop.runFor(200);

    assertThat(List.of(a, b, c)).extracting(Node::outcome).containsOnly("old");
  }

  @Test
  void storeAwaitsARestore_andOneSeedIsAnOldNode_itWaitsForTheNewCluster() {
    Node store = storeBesideAnOldSeed(true);
    assertThat(store.outcome()).isEmpty();

    new Node(SEEDS.getFirst(), mapOf("new", "a", "b", "c").toBuilder().setGeneration(1).build());
    loop.runFor(10_000);

    assertThat(store.outcome()).isEqualTo("new");
  }

  @Test
  void storeStillAwaitsARestore_andTwoSeedsServe_itJoinsThem() {
    Node store = storeBesideAnOldSeed(true);

    new Node(SEEDS.getFirst(), OLD);
    loop.runFor(10_000);

    assertThat(store.outcome()).isEqualTo("old");
  }

  @Test
  void onlyTheCoordinatorsAwaitARestore_aStoreAvoidsTheOldSeed() {
    Node store = storeBesideAnOldSeed(false);

    assertThat(store.outcome()).isEmpty();
    assertThat(store.whyItWaits).contains("only the seed c has a map");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theRestoreIsOver_andOneSeedIsAnOldNode_aStoreJoinsTheOtherTwo(int oldSeed) {
    for (NodeInfo seed : SEEDS) {
      new Node(seed, seed.equals(SEEDS.get(oldSeed)) ? OLD : mapOf("new", "a", "b", "c"));
    }
    var store = new Node(STORE, ClusterMap.getDefaultInstance());

    loop.runFor(500);

    assertThat(store.outcome()).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneSeedIsLeftFromAnAbandonedRestore_aStoreJoinsTheOtherTwo(int oldSeed) {
    ClusterMap abandoned = OLD.toBuilder().setGeneration(1).build();
    for (NodeInfo seed : SEEDS) {
      new Node(seed, seed.equals(SEEDS.get(oldSeed)) ? abandoned : mapOf("new", "a", "b", "c"));
    }
    var store = new Node(STORE, ClusterMap.getDefaultInstance());

    loop.runFor(500);

    assertThat(store.outcome()).isEqualTo("new");
  }

  @Test
  void twoSeedsDisagree_andTheThirdIsDown_aStoreJoinsNeither() {
    new Node(SEEDS.get(0), OLD);
    new Node(SEEDS.get(1), mapOf("new", "a", "b", "c"));
    var store = new Node(STORE, ClusterMap.getDefaultInstance());

    loop.runFor(20_000);

    assertThat(store.outcome()).isEmpty();
    assertThat(store.whyItWaits).contains("different clusters", "restart this node");
  }

  @Test
  void twoSeedsAreDown_aStoreBelievesTheThirdAfterAWhile() {
    new Node(SEEDS.getFirst(), OLD);
    var store = new Node(STORE, ClusterMap.getDefaultInstance());

    loop.runFor(12_000);

    assertThat(store.outcome()).isEqualTo("old");
  }

  /** Expected to fail: see journal/bugs/emptied-coordinators-found-a-second-cluster.md. */
  @Test
  void storeOfTheirClusterCallsLate_noSecondOneIsFounded_expectedToFail() {
    List<Node> seeds = emptySeeds();
    loop.runFor(4_000);

    call(seeds.getLast(), OLD);

    assertThatThrownBy(() -> assertThat(seeds).extracting(Node::outcome).containsOnly("old"))
        .isInstanceOf(AssertionError.class);
  }

  /** Expected to fail: see journal/bugs/emptied-coordinators-found-a-second-cluster.md. */
  @Test
  void anEdgeNamesAClusterThatItMadeUp_theSeedsFoundTheirs_expectedToFail() {
    List<Node> seeds = emptySeeds();
    seeds.getLast().isCalledBy(info("a9", Role.EDGE), "made up");

    loop.runFor(60_000);

    assertThat(seeds.getLast().whyItWaits).contains("such as a9");
    assertThatThrownBy(() -> assertThat(seeds).extracting(Node::outcome).containsOnly("founded"))
        .isInstanceOf(AssertionError.class);
  }

  /** Expected to fail: see journal/bugs/old-node-takes-over-the-new-cluster.md. */
  @Test
  void twoSeedsDisagree_andTheOldOneIsStopped_aStoreJoinsTheOther_expectedToFail() {
    new Node(SEEDS.get(0), OLD);
    new Node(SEEDS.get(1), mapOf("new", "a", "b", "c"));
    var store = new Node(STORE, ClusterMap.getDefaultInstance());
    loop.runFor(20_000);

    members.remove("a");
    loop.runFor(60_000);

    assertThat(store.outcome()).isNotEqualTo("old");
    assertThatThrownBy(() -> assertThat(store.outcome()).isEqualTo("new"))
        .isInstanceOf(AssertionError.class);
  }

  private Node storeBesideAnOldSeed(boolean awaitsRestore) {
    List.of(empty(0), empty(1)).forEach(seed -> seed.awaitsRestore = true);
    new Node(SEEDS.getLast(), OLD);
    var store = new Node(STORE, ClusterMap.getDefaultInstance());
    store.awaitsRestore = awaitsRestore;
    loop.runFor(10_000);
    return store;
  }

  private void call(Node seed, ClusterMap map) {
    seed.isCalledBy(STORE, new Node(STORE, map).outcome());
    loop.runFor(10_000);
  }

  private List<Node> emptySeeds() {
    return List.of(empty(0), empty(1), empty(2));
  }

  private Node empty(int seed) {
    return new Node(SEEDS.get(seed), ClusterMap.getDefaultInstance());
  }

  private static ClusterMap mapOf(String cluster, String... coordinators) {
    return ClusterMap.newBuilder()
        .setCluster(cluster)
        .setVersion(7)
        .addAllNodes(Stream.of(coordinators).map(id -> info(id, Role.COORDINATOR)).toList())
        .addNodes(STORE)
        .addGroups(Group.newBuilder().setId(Layout.MAP_GROUP).addAllMembers(List.of(coordinators)))
        .build();
  }

  private static NodeInfo info(String id, Role role) {
    return NodeInfo.newBuilder().setId(id).setRegion(id.substring(0, 1)).addRoles(role).build();
  }
}
