package io.tenure.system.law;

import static io.tenure.system.Quillroom.post;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Newcomer;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.PlantedBug;
import io.tenure.testkit.Program;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Five regions, of which b, c and d are a jurisdiction. Region e joins late. */
@Order(0)
@TestInstance(TestInstance.Lifecycle.PER_METHOD)
class JurisdictionTest {
  private static final String INSIDE = "Personendaten-7f3a";
  private static final String OUTSIDE = "ordinary-text-91c2";
  private static final String[] DECLARE = {
    "jurisdiction", "add", "eu", "--regions=b,c,d", "--prefix=eu/"
  };

  @AutoClose private final Cluster cluster = Clusters.start("jurisdiction", "--regions=a,b,c,d");
  private final Path folder = Clusters.emptyFolder("jurisdiction-commands");
  private final Client far = cluster.edge("a");
  private final Operator operator = new Operator(folder, far);
  private final List<Client> edges = List.of(far, far, cluster.edge("b"));

  @AutoClose
  private final Newcomer fifth =
      new Newcomer("jurisdiction-e", cluster.node("d-node-1"))
          .with("--id", "e-node-1")
          .with("--region", "e");

  @Test
  void declaredUnderLoad_throughFaultsAndGrowth_itsTextIsInNoFileOutside_andNothingIsLost() {
    try (var inside = new Posters("eu/", INSIDE, edges);
        var outside = new Posters("us/", OUTSIDE, edges)) {
      Map<Call, String> results = keyedResultsWithTheMark();
      inside.awaitMore(100);
      Patience.await("its text in the general archive")
          .until(() -> !TextSearch.filesWith(INSIDE, List.of(archive())).isEmpty());
      assertThat(foundOutside(INSIDE)).anyMatch(it -> !it.startsWith(archive()));

      Program declaring = operator.begin(DECLARE);
      Patience.await("objects on their way").until(() -> declaring.output().contains("brought in"));
      inside.awaitMore(50);
      crashAndRestart("c-node-1");
      assertThat(Operator.finish(declaring, 0)).contains("Jurisdiction eu holds");
      assertThat(foundOutside(INSIDE)).isEmpty();
      results.forEach((call, first) -> assertThat(far.insist(call).body()).isEqualTo(first));

      try (Program _ = fifth.start()) {
        Patience.await("a shard in region e")
            .until(() -> operator.status().toString().contains("\"home\":\"e\""));
        for (String prefix : List.of("eu/", "us/")) {
          Call call =
              post(new Name("chat", prefix + "from-e"), prefix.equals("eu/") ? INSIDE : OUTSIDE);
          Patience.await("region e ready").until(() -> fifth.client().get("/readyz").isOk());
          fifth.client().insist(call.withKey(Keys.timed()).withHome("e"));
        }
        refusesWhatWouldBreakIt(inside.chats().iterator().next());
        cluster.node("d-node-1").kill();
        inside.awaitMore(100);
        cluster.node("d-node-1").wipe();
        cluster.restartTheDead();
        waitsWithOneRegionLeft();
        inside.awaitMore(50);
        inside.finish();
        outside.finish();
        inside.assertEachAppliedOnce(far);
        outside.assertEachAppliedOnce(far);
        assertThat(inside.chats())
            .allMatch(it -> !cluster.admin().placementOf(it).home().matches("a|e"));
        assertThat(operator.run(0, "status")).contains("Jurisdiction eu holds");

        assertThat(foundOutside(INSIDE)).isEmpty();
        assertThat(TextSearch.filesWith(OUTSIDE, List.of(fifth.folder()))).isNotEmpty();
        backsUpToAPlaceOfItsOwn();
        itsPastIsCopiedOnlyWithinIt();
      }
      restoresOnlyIntoTheJurisdiction(inside);
    }
  }

  /** Each name leads to a shard in region a, whose moves are aborted while hosts keep claiming. */
  @Test
  void itsRegionsAreDown_noNewObjectBeginsOutside() {
    operator.run(0, DECLARE);
    List<Name> chats =
        Stream.generate(() -> far.insist(Call.of("POST", "/v1/names").withKey(Keys.opaque())))
            .map(reply -> new Name("chat", "eu/" + reply.value().get("name").asString()))
            .limit(100)
            .toList();
    List<Node> two = List.of(cluster.node("c-node-1"), cluster.node("d-node-1"));
    two.forEach(Node::freeze);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Name chat : chats) {
        threads.execute(() -> far.insist(post(chat, INSIDE).withKey(Keys.timed())));
        Patience.letPass(Duration.ofMillis(10));
      }
      Patience.letPass(Duration.ofSeconds(8));
      two.forEach(Node::thaw);
    }
    for (Name chat : chats) {
      assertThat(far.insist(chat.get("history?limit=2")).value()).hasSize(1);
      assertThat(cluster.admin().placementOf(chat).home()).isIn("b", "c", "d");
    }
    assertThat(foundOutside(INSIDE)).isEmpty();
  }

  @Test
  void anObjectIsErasedAndThenBroughtIn_aRestoredClusterStillRefusesItsKey() {
    Call call = post(new Name("chat", "eu/ann"), INSIDE).withKey(Keys.timed());
    far.insist(call).value();
    operator.run(0, "erase", "chat/eu/ann");
    operator.run(0, DECLARE);
    operator.run(0, "backup", general().toString(), placeOfEu());
    cluster.kill(cluster.nodes());

    try (Cluster next =
        Clusters.start("jurisdiction-restored", "--regions=a,b,c,d", "--await-restore")) {
      var restoring = new Operator(folder, next.edge("a"));
      restoring.run(0, DECLARE);
      restoring.run(0, "restore", general().toString(), placeOfEu());
      assertThat(next.edge("a").insist(call).body()).contains("key_expired");
    }
  }

  @Test
  void withTheRuleOff_theSearchFindsItsTextOutside() {
    operator.plant(PlantedBug.NO_BORDERS, cluster);
    operator.run(0, DECLARE);
    try (var inside = new Posters("eu/", INSIDE, edges)) {
      inside.awaitMore(50);
    }
    assertThat(foundOutside(INSIDE)).isNotEmpty();
  }

  /** A read under a key has its result kept, which an ordinary move would leave behind. */
  private Map<Call, String> keyedResultsWithTheMark() {
    Map<Call, String> results = new HashMap<>();
    for (String key : List.of(Keys.timed(), Keys.timed(), Keys.opaque())) {
      var chat = new Name("chat", "eu/keyed-" + results.size());
      far.insist(post(chat, INSIDE).withKey(Keys.timed()));
      Call read = chat.post("history", "{\"limit\": 10}").withKey(key);
      results.put(read, far.insist(read).body());
      far.insist(post(chat, "a later text").withKey(Keys.timed()));
    }
    assertThat(results.values()).allMatch(it -> it.contains(INSIDE));
    return results;
  }

  private void crashAndRestart(String node) {
    cluster.node(node).kill();
    cluster.restartTheDead();
  }

  private void refusesWhatWouldBreakIt(Name chat) {
    Call move = Call.of("POST", chat.adminPath() + "/move");
    assertThat(far.send(move.withBody("{\"home\": \"a\"}")).body()).contains("jurisdiction eu");
    assertThat(far.send(move.withBody("{\"home\": \"d\"}")).body()).contains("\"home\":\"d\"");
    assertThat(operator.run(1, "drain", "d-node-1")).contains("fewer than three regions");

    var wishedOutside = new Name("chat", "eu/wished-outside");
    far.insist(post(wishedOutside, INSIDE).withKey(Keys.timed()).withHome("a"));
    String name =
        far.send(Call.of("POST", "/v1/names?jurisdiction=eu")).value().get("name").asString();
    assertThat(name).startsWith("eu/~");
    assertThat(cluster.admin().placementOf(wishedOutside).home()).isIn("b", "c", "d");
  }

  private void waitsWithOneRegionLeft() {
    List<Node> two = List.of(cluster.node("c-node-1"), cluster.node("d-node-1"));
    two.forEach(Node::freeze);
    Call call = post(new Name("chat", "eu/meanwhile"), INSIDE).withKey(Keys.timed());
    assertThat(far.send(call, Duration.ofSeconds(30)).isRetryable()).isTrue();
    two.forEach(Node::thaw);
    assertThat(far.insist(call).value().get("seq").asInt()).isEqualTo(1);
  }

  private void backsUpToAPlaceOfItsOwn() {
    assertThat(operator.run(1, "backup", general().toString())).contains("--place-of eu=PLACE");
    operator.run(0, "backup", general().toString(), placeOfEu());
    assertThat(TextSearch.filesWith(INSIDE, List.of(general()))).isEmpty();
    assertThat(TextSearch.filesWith(OUTSIDE, List.of(general()))).isNotEmpty();
    assertThat(TextSearch.filesWith(INSIDE, List.of(folder.resolve("eu")))).isNotEmpty();
  }

  private void itsPastIsCopiedOnlyWithinIt() {
    Function<String, String[]> copyAs =
        name ->
            new String[] {
              "restore",
              archive().toString(),
              "--place-of=eu=" + cluster.folder().resolve("archive-of/eu"),
              "--at=latest",
              "--object=chat/eu/from-e",
              "--as=chat/" + name
            };
    assertThat(operator.run(1, copyAs.apply("us/copy"))).contains("the same jurisdiction");
    operator.run(0, copyAs.apply("eu/copy"));
    assertThat(far.insist(new Name("chat", "eu/copy").get("history?limit=1")).body())
        .contains(INSIDE);
    assertThat(foundOutside(INSIDE)).isEmpty();
  }

  private void restoresOnlyIntoTheJurisdiction(Posters inside) {
    cluster.kill(cluster.nodes());
    try (Cluster next =
        Clusters.start("jurisdiction-restored", "--regions=a,b,c,d", "--await-restore")) {
      var restoring = new Operator(folder, next.edge("a"));
      String[] restore = {"restore", general().toString(), placeOfEu(), "--region=e=a"};
      assertThat(restoring.run(1, restore)).contains("First declare it");
      restoring.run(0, DECLARE);
      restoring.run(0, restore);
      inside.assertEachAppliedOnce(next.edge("a"));
      assertThat(TextSearch.filesWith(INSIDE, Operator.filesOf(next.region("a")))).isEmpty();
    }
  }

  private Path archive() {
    return cluster.folder().resolve("archive");
  }

  private Path general() {
    return folder.resolve("backup");
  }

  private String placeOfEu() {
    return "--place-of=eu=" + folder.resolve("eu");
  }

  private List<Path> foundOutside(String text) {
    List<Path> outside = new ArrayList<>(Operator.filesOf(cluster.region("a")));
    outside.add(fifth.folder());
    outside.add(archive());
    return TextSearch.filesWith(text, outside);
  }
}
