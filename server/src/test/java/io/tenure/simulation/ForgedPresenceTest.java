package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.Question;
import io.tenure.wire.Reply;
import io.tenure.wire.SocketIds;
import io.tenure.wire.Subscribe;
import io.tenure.wire.Unsubscribe;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Whoever has an edge's key makes up subscriptions and sockets. Its quota has room for 100. */
class ForgedPresenceTest {
  private static final String LOBBY = "lobby/x";
  private static final Address HOST = Address.host("a-host-1");
  private static final Address FORGER = Address.edgeLane("c-edge", 9);
  private static final Address HONEST = Address.edgeLane("a-edge", 9);

  private final Workbench bench = new Workbench(1, Club.class);
  private final SimCluster cluster = bench.cluster;
  private final List<Message> heard = new ArrayList<>();
  private long lastId;

  ForgedPresenceTest() {
    cluster.heapBytes = 80_000;
    for (SimNode host : cluster.hosts) {
      host.kill();
      host.start();
    }
    cluster.edges.forEach(edge -> edge.mailboxes.put(FORGER.mailbox(), (_, it) -> heard.add(it)));
    bench.world.runFor(5000);
    Question home = Question.newBuilder().setObject(LOBBY).setCreateHome(2).build();
    Address directory = Address.replica(cluster.groups.getFirst().leader().id(), 1);
    cluster.network.outbox(HONEST).send(directory, home);
    bench.world.runFor(1000);
    // The shard has to ask the directory before the object's first claim can win.
    cluster.network.outbox(HONEST).send(HOST, call().setMethod("summary").build());
    for (int millis = 0; heard.stream().noneMatch(Reply.class::isInstance); millis += 10) {
      assertThat(millis).as("the wait for the first reply").isLessThan(2000);
      bench.world.runFor(10);
    }
  }

  @Test
  void anEdgeSubscribesWithoutEnd_itIsRefusedAndOthersAreNot() {
    assertThat(LongStream.range(0, 120).filter(_ -> subscribe(FORGER))).hasSize(100);

    assertThat(subscribe(HONEST)).isTrue();
  }

  @Test
  void anEdgeReportsSocketsWithoutEnd_itLosesItsSubscriptionAndGetsItsQuotaBack() {
    subscribe(FORGER);
    for (long first = 0; first < 300; first += 30) {
      report(LongStream.range(first, first + 30).mapToObj(SocketIds::format).toList());
    }
    assertThat(heard).anyMatch(Unsubscribe.class::isInstance);

    bench.world.runFor(6000);

    assertThat(LongStream.range(0, 120).filter(_ -> subscribe(FORGER))).hasSize(100);
  }

  @Test
  void anEdgeReportsWhatIsNoSocketsId_theObjectDoesNotHearOfIt() {
    subscribe(FORGER);

    report(List.of(SocketIds.format(1), "a\",\"b"));

    cluster.network.outbox(HONEST).send(HOST, call().setMethod("summary").build());
    bench.world.runFor(1000);
    assertThat(((Reply) heard.getLast()).getValue().toStringUtf8())
        .contains("[\"" + SocketIds.format(1) + "\"]");
  }

  private Call.Builder call() {
    return Call.newBuilder().setId(++lastId).setObject(LOBBY).setShard(2).setChosen(true);
  }

  private boolean subscribe(Address lane) {
    Call call = call().setSubscribe(Subscribe.getDefaultInstance()).build();
    cluster.network.outbox(lane).send(HOST, call);
    bench.world.runFor(500);
    return heard.stream()
        .anyMatch(
            it -> it instanceof Reply reply && reply.getId() == lastId && reply.getSubscribed());
  }

  private void report(List<String> joined) {
    var report = PresenceReport.newBuilder().setSubscription(lastId).addAllJoined(joined);
    cluster.network.outbox(FORGER).send(HOST, report.build());
    bench.world.runFor(500);
  }
}
