package io.tenure.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Hello;
import io.tenure.wire.InitOutcome;
import io.tenure.wire.InitOutcome.Ordered;
import io.tenure.wire.InitOutcome.Refused;
import io.tenure.wire.InitOutcome.Unanswered;
import io.tenure.wire.MapOffered;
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
  private final List<Runnable> heldOrders = new ArrayList<>();
  private String ordersHeldFor = "";

  private final class Node implements Member.Owner {
    final List<Hello> callers = new ArrayList<>();
    final Member member;
    Layout layout;
    boolean awaitsRestore;
    int foundings;
    boolean hasReplicaOfMap;
    String knownCluster = "";
    String reopened = "";
    String whyItWaits = "";

    Node(NodeInfo info, ClusterMap map) {
      layout = new Layout(map);
      Address address = Address.member(info.getId());
      Outbox outbox =
          (to, message) -> {
            Runnable delivery = () -> members.get(to.node()).receive(address, message);
            if (to.node().equals(ordersHeldFor)
                && message instanceof MapOffered it
                && it.hasOrder()) {
              heldOrders.add(delivery);
            } else if (to.equals(Address.member(to.node())) && members.containsKey(to.node())) {
              loop.execute(delivery);
            }
          };
      var meters = new SimpleMeterRegistry();
      var random = new SplittableRandom(members.containsKey(info.getId()) ? 2 : 1);
      var context = new Context(info, address, loop, outbox, random, () -> layout, meters);
      member = new Member(context, this);
      members.put(info.getId(), member);
    }

    void isCalledBy(NodeInfo node, String cluster) {
      callers.add(Hello.newBuilder().setNode(node).setCluster(cluster).build());
    }

    InitOutcome init() {
      return ask(/* isForRestore= */ false);
    }

    InitOutcome restore() {
      return ask(/* isForRestore= */ true);
    }

    private InitOutcome ask(boolean isForRestore) {
      List<InitOutcome> outcomes = new ArrayList<>();
      member.init(isForRestore, outcomes::add);
      loop.runFor(3_000);
      assertThat(outcomes).hasSize(1);
      return outcomes.getFirst();
    }

    String outcome() {
      return foundings > 0 ? "founded" : layout.map().getCluster();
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
      foundings++;
    }

    @Override
    public void reopen(String cluster, List<NodeInfo> founders) {
      reopened = cluster;
    }

    @Override
    public String knownCluster() {
      return knownCluster;
    }

    @Override
    public boolean hasReplicaOfMap() {
      return hasReplicaOfMap;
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
  void emptySeeds_waitForInit_andThenFoundACluster() {
    List<Node> seeds = emptySeeds();
    loop.runFor(600_000);
    assertThat(seeds).extracting(Node::outcome).containsOnly("");

    assertThat(seeds.getLast().init()).isInstanceOf(Ordered.class);

    assertThat(seeds).extracting(Node::outcome).containsOnly("founded");
  }

  @Test
  void initAtEverySeedAtOnce_eachStartsOneReplica() {
    List<Node> seeds = emptySeeds();

    seeds.forEach(seed -> seed.member.init(/* isForRestore= */ false, _ -> {}));
    loop.runFor(3_000);

    assertThat(seeds).extracting(seed -> seed.foundings).containsOnly(1);
  }

  @Test
  void aSeedIsSilent_initNamesIt_andHasNoEffectWhenItReturns() {
    List<Node> early = List.of(empty(0), empty(1));

    assertThat(early.getFirst().init())
        .isInstanceOf(Unanswered.class)
        .asString()
        .contains("silent: c");

    Node last = empty(2);
    loop.runFor(60_000);
    assertThat(List.of(early.get(0), early.get(1), last))
        .extracting(Node::outcome)
        .containsOnly("");
  }

  @Test
  void aSeedWasGivenAnId_initAndRestoreAreRefused() {
    List<Node> seeds = emptySeeds();
    seeds.getLast().knownCluster = "old";

    for (InitOutcome outcome : List.of(seeds.getFirst().init(), seeds.getFirst().restore())) {
      assertThat(outcome)
          .isInstanceOf(Refused.class)
          .asString()
          .contains("c belongs to the cluster old");
    }
    assertThat(seeds).extracting(Node::outcome).containsOnly("");
  }

  @Test
  void aSeedHasAMap_restoreIsRefused_andThatSeedNamesItsCluster() {
    List<Node> fresh = List.of(empty(0), empty(1));
    fresh.forEach(seed -> seed.awaitsRestore = true);
    var old = new Node(SEEDS.getLast(), OLD);

    assertThat(fresh.getFirst().restore())
        .isInstanceOf(Refused.class)
        .asString()
        .contains("c belongs to the cluster old");
    assertThat(old.init()).isEqualTo(new InitOutcome.Exists("old"));
    assertThat(fresh).extracting(Node::outcome).containsOnly("");
  }

  @Test
  void anOrderArrivesAfterARestart_itIsIgnored_andAnotherInitCompletesTheFounding() {
    List<Node> seeds = emptySeeds();
    ordersHeldFor = "c";
    seeds.getFirst().init();
    Node restarted = empty(2);
    ordersHeldFor = "";

    assertThat(heldOrders).hasSize(1);
    heldOrders.getFirst().run();
    assertThat(restarted.outcome()).isEmpty();

    seeds.getFirst().init();
    assertThat(List.of(seeds.get(0), seeds.get(1), restarted))
        .extracting(seed -> seed.foundings)
        .containsOnly(1);
  }

  @Test
  void theFlagForARestoreWasForgotten_andTheClusterCalls_neitherARestartNorInitFounds() {
    List<Node> seeds = emptySeeds();
    seeds.forEach(seed -> seed.awaitsRestore = true);

    call(seeds.getLast(), OLD);

    assertThat(seeds.getFirst().init()).isInstanceOf(Refused.class);
    assertThat(seeds).extracting(Node::outcome).containsOnly("");
  }

  @Test
  void oneCoordinatorAwaitsNoRestore_nothingIsFounded() {
    List<Node> seeds = emptySeeds();
    seeds.subList(0, 2).forEach(seed -> seed.awaitsRestore = true);

    for (InitOutcome outcome : List.of(seeds.getFirst().init(), seeds.getFirst().restore())) {
      assertThat(outcome).asString().contains("c was started without --await-restore");
    }
    assertThat(seeds).extracting(Node::outcome).containsOnly("");
  }

  @Test
  void noSeedHasSavedTheMap_theyReopenItsGroupOnlyIfOneHasAReplica() {
    List<Node> seeds = emptySeeds();
    seeds.getFirst().knownCluster = "old";
    loop.runFor(60_000);
    assertThat(seeds).extracting(seed -> seed.reopened).containsOnly("");

    seeds.getFirst().hasReplicaOfMap = true;
    loop.runFor(500);

    assertThat(seeds).extracting(seed -> seed.reopened).containsOnly("old");
    assertThat(seeds).extracting(Node::outcome).containsOnly("");
  }

  @Test
  void aStoreKnowsItsClustersId_itIgnoresTwoOldSeeds_andJoinsTheThird() {
    new Node(SEEDS.get(0), OLD);
    new Node(SEEDS.get(1), OLD);
    var store = new Node(STORE, ClusterMap.getDefaultInstance());
    store.knownCluster = "new";
    loop.runFor(60_000);
    assertThat(store.outcome()).isEmpty();

    new Node(SEEDS.get(2), mapOf("new", "a", "b", "c"));
    loop.runFor(10_000);

    assertThat(store.outcome()).isEqualTo("new");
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

    assertThat(seeds.getFirst().restore()).isInstanceOf(Ordered.class);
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

  @Test
  void storeOfTheirClusterCallsLate_noSecondOneIsFounded() {
    List<Node> seeds = emptySeeds();
    loop.runFor(4_000);

    call(seeds.getLast(), OLD);

    assertThat(seeds).extracting(Node::outcome).containsOnly("old");
  }

  @Test
  void aNodeOfSomeClusterHasCalled_initIsRefused_andNamesIt() {
    List<Node> seeds = emptySeeds();
    seeds.getLast().isCalledBy(info("a9", Role.EDGE), "made up");

    loop.runFor(60_000);

    assertThat(seeds.getLast().whyItWaits).contains("such as a9");
    assertThat(seeds.getFirst().init()).isInstanceOf(Refused.class).asString().contains("a9");
    assertThat(seeds).extracting(Node::outcome).containsOnly("");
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

    assertThat(store.outcome()).isEmpty();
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
