package io.tenure.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterIds;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    private final Duration startUp;

    Node(NodeInfo info, ClusterMap map) {
      this(info, map, Duration.ZERO);
    }

    Node(NodeInfo info, ClusterMap map, Duration startUp) {
      this.startUp = startUp;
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
    public Duration startUp() {
      return startUp;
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

    assertThat(seeds).extracting(seed -> seed.reopened).containsExactly("old", "", "");
    assertThat(seeds.getLast().whyItWaits).contains(ClusterIds.ADVICE);

    seeds.forEach(seed -> seed.knownCluster = "old");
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
    List<Node> seeds = emptiedSeedsOf("old");
    loop.runFor(2_500);

    call(seeds.getLast(), OLD);

    assertThat(seeds).extracting(Node::outcome).containsOnly("old");
  }

  @Test
  void lastSeedStartsLate_andOnlyItIsCalled_theOthersHaveWaitedForIt() {
    List<Node> early = List.of(empty(0), empty(1));
    early.forEach(seed -> seed.knownCluster = "old");
    loop.runFor(10_000);
    Node last = empty(2);
    last.knownCluster = "old";
    loop.runFor(2_000);

    call(last, OLD);

    assertThat(early).extracting(Node::outcome).containsOnly("old");
  }

  @Test
  void seedsKnowNoId_theyNeitherTakeACallersMapNorFound_andSayWhy() {
    List<Node> seeds = emptySeeds();

    call(seeds.getLast(), OLD);

    assertThat(seeds).extracting(Node::outcome).containsOnly("");
    assertThat(seeds.getLast().whyItWaits).contains("such as a1", ClusterIds.ADVICE);
  }

  @Test
  void anotherClusterCalls_theSeedsIgnoreIt() {
    List<Node> seeds = emptiedSeedsOf("new");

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
    a.knownCluster = "old";
    empty(1);

    call(a, OLD);

    assertThat(a.outcome()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  void aStoreKnowsNoId_itJoinsNoClusterThatIsOlderThanItself_howeverManySeedsAgree(
      int oldSeeds, boolean awaitsRestore) {
    SEEDS.subList(0, oldSeeds).forEach(seed -> new Node(seed, OLD));
    var store = new Node(STORE, ClusterMap.getDefaultInstance());
    store.awaitsRestore = awaitsRestore;

    loop.runFor(600_000);

    assertThat(store.outcome()).isEmpty();
    assertThat(store.whyItWaits).contains("the cluster old", ClusterIds.ADVICE);
  }

  @Test
  void aSeedKnowsNoId_itDoesNotJoinTheOtherTwo() {
    Node a = empty(0);
    SEEDS.subList(1, 3).forEach(seed -> new Node(seed, OLD));

    loop.runFor(600_000);

    assertThat(a.outcome()).isEmpty();
    assertThat(a.whyItWaits).contains(ClusterIds.ADVICE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreWaitsForTheFounding_itJoinsTheNewCluster_andNoOldSeed(boolean isForRestore) {
    new Node(SEEDS.getLast(), OLD);
    var store = new Node(STORE, ClusterMap.getDefaultInstance());
    loop.runFor(10_000);
    List<Node> seeds = emptySeeds();
    seeds.forEach(seed -> seed.awaitsRestore = isForRestore);

    found(seeds, isForRestore);
    new Node(SEEDS.getLast(), OLD);
    loop.runFor(10_000);

    assertThat(store.outcome()).isEqualTo("new");
  }

  @ParameterizedTest
  @CsvSource({"10, ''", "20, new"})
  void aStoreComesUpAfterTheFounding_itJoinsOnlyIfItsProcessBeganBefore(
      int startUpSeconds, String outcome) {
    found(emptySeeds(), /* isForRestore= */ false);
    loop.runFor(10_000);

    var store =
        new Node(STORE, ClusterMap.getDefaultInstance(), Duration.ofSeconds(startUpSeconds));
    loop.runFor(600_000);

    assertThat(store.outcome()).isEqualTo(outcome);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aStoreKnowsItsClustersId_oneSeedIsEnough(int seed) {
    new Node(SEEDS.get(seed), OLD);
    var store = new Node(STORE, ClusterMap.getDefaultInstance());
    store.knownCluster = "old";

    loop.runFor(12_000);

    assertThat(store.outcome()).isEqualTo("old");
  }

  @Test
  void storeOfTheirClusterCallsLate_noSecondOneIsFounded() {
    List<Node> seeds = emptiedSeedsOf("old");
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

  private void call(Node seed, ClusterMap map) {
    seed.isCalledBy(STORE, new Node(STORE, map).outcome());
    loop.runFor(10_000);
  }

  private List<Node> emptiedSeedsOf(String cluster) {
    List<Node> seeds = emptySeeds();
    seeds.forEach(seed -> seed.knownCluster = cluster);
    return seeds;
  }

  /** The seeds' replicas are not simulated, so this stands for their first map. */
  private void found(List<Node> seeds, boolean isForRestore) {
    assertThat(seeds.getFirst().ask(isForRestore)).isInstanceOf(Ordered.class);
    seeds.forEach(seed -> seed.adopt(mapOf("new", "a", "b", "c")));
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
