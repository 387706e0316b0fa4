package io.tenure.system.commands;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.post;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Newcomer;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Nodes join a cluster that is in use, with no id of their own, and take their share of the old
 * objects. The store then leaves again, and its shard retires.
 */
class GrowthTest {
  private static final int COUNTERS = 40;
  private static final int ROOMS = 20;

  /** All of the added shard's own names, and over a third of the first shard's. */
  private static final int LEVEL_PERCENT = 68;

  @AutoClose private final Cluster cluster = Clusters.start("growth");
  @AutoClose private final Newcomer newHost = nameless("a", "host");
  @AutoClose private final Newcomer newStore = nameless("b", "store");
  private final Client edge = cluster.edge("a");
  private final List<Name> counters = fresh("counter", COUNTERS);
  private final List<Name> rooms = fresh("chat", ROOMS);
  private final List<Socket> sockets = new ArrayList<>(rooms.stream().map(edge::open).toList());
  private long rounds;

  @Test
  void hostAndStoreJoinUnderLoad_theyTakeTheirShareAndNoCallOrSocketFails() {
    addObjectsInB();
    addMegabytesInB();
    sockets.forEach(socket -> assertHello(socket, 0));
    callEveryObject();

    try (Program host = newHost.start();
        Program store = newStore.start()) {
      Patience.await("the new host's share, and the new store's")
          .until(
              () -> {
                callEveryObject();
                return onNewHost(counters) >= COUNTERS / 6
                    && onNewHost(rooms) > 0
                    && newStoreLeadsOneShardAndFollowsAnother()
                    && shardsInB().getLast().at("/shares/percent").asDouble() >= LEVEL_PERCENT;
              });
      callEveryObject();

      assertThat(onNewHost(counters)).isLessThan(COUNTERS);
      shrinkAgain();
      assertThat(sockets).allMatch(Socket::isOpen);
      assertThat(List.of(host, store)).allMatch(Program::isAlive);
    }
  }

  /**
   * Half of the counters have generated names, which spell the shard that they began in. All ask
   * for their home, or they might follow their callers to the other region.
   */
  private void addObjectsInB() {
    Client inB = cluster.edge("b");
    Call newName = Call.of("POST", "/v1/names").withHome("b");
    for (int i = 0; i < ROOMS; i++) {
      String suffix = i % 2 == 0 ? "" : inB.send(newName).value().get("name").asString();
      counters.add(new Name("counter", "b" + i + suffix));
      inB.insist(add(counters.getLast(), 0).withKey(Keys.timed()).withHome("b"));
      rooms.add(Name.fresh("chat"));
      sockets.add(
          Socket.open(
              inB.socketBuilder().header("Tenure-Home", "b"),
              inB.socketUrl(rooms.getLast().path())));
    }
  }

  /** A few kilobytes would not be worth a transfer. */
  private void addMegabytesInB() {
    String arguments = "{\"value\": \"%s\"}".formatted("x".repeat(64 << 10));
    fresh("register", 128).parallelStream()
        .forEach(
            name -> cluster.edge("b").insist(name.post("set", arguments).withKey(Keys.timed())));
  }

  private void shrinkAgain() {
    String first = shardsInB().getFirst().get("id").asString();
    String added = shardsInB().getLast().get("id").asString();
    for (List<Name> objects : List.of(counters, rooms)) {
      assertThat(objects).map(it -> cluster.admin().placementOf(it).shard()).contains(first, added);
    }
    assertThat(tenure(1, "move-shares", first, added, "0-1024")).contains("from 0 to 1023");
    assertThat(tenure(0, "move-shares", first, added, "1000-1023")).contains("has none");
    tenure(0, "drain", shardsInB().getLast().at("/replicas/0").asString());
    Patience.await("the added shard's retirement")
        .until(
            () -> {
              callEveryObject();
              return shardsInB().size() == 1;
            });
    callEveryObject();
  }

  /** The objects are called all the while. */
  private String tenure(int exitCode, String... arguments) {
    var all = new ArrayList<>(List.of(arguments));
    all.add("--url=" + edge.url());
    try (Program program = Program.tenure(cluster.folder().resolve("commands.log"), all)) {
      Patience.await("the end of " + all)
          .until(
              () -> {
                callEveryObject();
                return !program.isAlive();
              });
      assertThat(program.awaitExit()).as(program.output()).isEqualTo(exitCode);
      return program.output();
    }
  }

  private List<JsonNode> shardsInB() {
    return edge.get("/v1/admin/status")
        .json()
        .get("groups")
        .valueStream()
        .filter(group -> group.hasNonNull("shares") && group.get("home").asString().equals("b"))
        .toList();
  }

  /** Each call is made once, with no retry. */
  private void callEveryObject() {
    rounds++;
    for (Name counter : counters) {
      assertThat(edge.send(add(counter, 1).withKey(Keys.timed())).value().longValue())
          .isEqualTo(rounds);
    }
    for (Name room : rooms) {
      assertThat(edge.send(post(room, "hello").withKey(Keys.timed()))).matches(Reply::isOk);
    }
    sockets.forEach(socket -> assertEvent(socket, rounds));
    assertThat(edge.get("/v1/admin/objects/counter?limit=1000").value().get("names"))
        .hasSize(counters.size());
  }

  private long onNewHost(List<Name> objects) {
    return objects.stream()
        .flatMap(object -> cluster.admin().placementOf(object).owner().stream())
        .filter(owner -> owner.startsWith("a-host-"))
        .count();
  }

  private boolean newStoreLeadsOneShardAndFollowsAnother() {
    var held =
        cluster.admin().shards().stream()
            .filter(shard -> shard.replicas().stream().anyMatch(GrowthTest::isNewStore))
            .toList();
    return held.stream()
            .anyMatch(shard -> shard.leader().filter(GrowthTest::isNewStore).isPresent())
        && held.stream().anyMatch(shard -> !shard.home().equals("b"))
        && oldStoreHasBeenRelieved();
  }

  /** It had seven, and each goes only once its successor votes. */
  private boolean oldStoreHasBeenRelieved() {
    return cluster.node("b-node-1").metric("tenure_store_replicas") <= 5;
  }

  private static boolean isNewStore(String id) {
    return id.startsWith("b-store-");
  }

  private Newcomer nameless(String region, String role) {
    return new Newcomer("growth-" + role, cluster.region(region).getFirst())
        .without("--id")
        .with("--roles", role);
  }

  private static List<Name> fresh(String type, int count) {
    return new ArrayList<>(Stream.generate(() -> Name.fresh(type)).limit(count).toList());
  }
}
