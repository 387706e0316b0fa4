package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.api.Alarm;
import io.tenure.api.DurableObject;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Call;
import io.tenure.wire.Group;
import io.tenure.wire.Question;
import io.tenure.wire.ShareTables;
import io.tenure.wire.TransferOrder;
import io.tenure.wire.WakeUp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A transfer is aborted while its objects' alarms are due, and the target is searching its indexes
 * as the sweep ends. The target must neither wake nor list an object that it has discarded.
 */
public final class AbortedTransfer {
  private static final int SOURCE = 2;
  private static final int TARGET = 4;
  private static final Address LISTER = Address.edgeLane("a-edge", 9);

  /** Its alarm is always due. */
  public static final class Job extends DurableObject {
    public void start() {
      setAlarm("again", now().plusMillis(10));
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      start();
    }
  }

  private final Workbench bench;
  private final SimCluster cluster;
  private final List<String> leaving = new ArrayList<>();

  private AbortedTransfer(long seed) {
    bench = new Workbench(SimCluster.FIRST_SEED_WITH_TRANSFERS + seed, Job.class);
    cluster = bench.cluster;
  }

  /** With an odd seed, the target's own messages are judged. Otherwise only turns are. */
  public static void run(long seed) {
    new AbortedTransfer(seed).play(seed % 2 == 1);
  }

  private void play(boolean judgesMessages) {
    bench.world.runFor(3000);
    for (int i = 0; i < 12; i++) {
      bench.insist("job/" + i, "start", Map.of());
      if (cluster.homeOf("job/" + i) == SOURCE) {
        leaving.add("job/" + i);
      }
    }
    if (judgesMessages) {
      cluster.network.forger = this::judge;
    }
    cluster.groups.get(TARGET - 1).leastReadMillis = 80;
    for (int transfer = 1; transfer <= 3; transfer++) {
      abort(transfer);
    }
  }

  /** The source gives up for lack of an answer to its last piece, or with its leader. */
  private void abort(long transfer) {
    cluster.network.loses =
        it -> it instanceof Question question && question.getTransferPiece().getIsLast();
    TransferOrder.Builder order =
        TransferOrder.newBuilder()
            .setId(transfer)
            .setToShard(TARGET)
            .setShares(ShareTables.bytes(ShareTables.all()));
    List<Group> news = List.of(Group.newBuilder().setId(SOURCE).setTransfer(order).build());
    cluster.network.nodes.values().forEach(node -> cluster.amendGroups(node, news));
    for (int step = 1;
        cluster.sharesOf(SOURCE).transfers().getLastEnded() < transfer
            || !cluster.sharesOf(TARGET).isIdle();
        step++) {
      assertThat(step).as("transfers: steps until the abort has been swept").isLessThan(2000);
      if (step == 20) {
        cluster.groups.get(SOURCE - 1).elect();
      }
      probe();
    }
    assertThat(cluster.sharesOf(SOURCE).transfers().getLastCommitted()).isZero();
    for (int step = 0; step < 20; step++) {
      probe();
    }
  }

  /** The calls are those of an edge that has no hint, and would put a new name in the target. */
  private void probe() {
    list();
    for (String object : leaving) {
      Call.Builder call = Call.newBuilder().setObject(object).setMethod("start").setChosen(true);
      Address host = Address.host(cluster.layout.crew(TARGET).ownerOf(object).orElseThrow());
      cluster.network.outbox(LISTER).send(host, call.setShard(TARGET).setGuessed(true).build());
    }
    bench.world.runFor(50);
  }

  private void list() {
    Question.Builder question = Question.newBuilder().setId(bench.world.step());
    question.getListNamesBuilder().setPrefix("job/").setLimit(100);
    Address leader = Address.replica(cluster.groups.get(TARGET - 1).leader().id(), TARGET);
    cluster.network.outbox(LISTER).send(leader, question.build());
  }

  private Message judge(Address from, Address to, Message message) {
    List<String> named =
        switch (message) {
          case WakeUp wakeUp when wakeUp.getShard() == TARGET -> List.of(wakeUp.getObject());
          case Answer answer when to.equals(LISTER) -> answer.getNames().getObjectsList();
          default -> List.of();
        };
    if (named.stream().anyMatch(leaving::contains)) {
      throw new AssertionError("discarded: %s has named %s".formatted(from, named));
    }
    return message;
  }
}
