package io.tenure.system.commands;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.post;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Newcomer;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Nodes join a cluster that is in use, with no id of their own, and take their share. */
class GrowthTest {
  private static final int COUNTERS = 40;
  private static final int ROOMS = 20;

  @AutoClose private final Cluster cluster = Clusters.start("growth");
  @AutoClose private final Newcomer newHost = nameless("a", "host");
  @AutoClose private final Newcomer newStore = nameless("b", "store");
  private final Client edge = cluster.edge("a");
  private final List<Name> counters = fresh("counter", COUNTERS);
  private final List<Name> rooms = fresh("chat", ROOMS);
  private final List<Socket> sockets = rooms.stream().map(edge::open).toList();
  private long rounds;

  @Test
  void hostAndStoreJoinUnderLoad_theyTakeTheirShareAndNoCallOrSocketFails() {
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
                    && newStoreLeadsOneShardAndFollowsAnother();
              });
      callEveryObject();

      assertThat(onNewHost(counters)).isLessThan(COUNTERS);
      assertThat(sockets).allMatch(Socket::isOpen);
      assertThat(List.of(host, store)).allMatch(Program::isAlive);
    }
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
    return Stream.generate(() -> Name.fresh(type)).limit(count).toList();
  }
}
