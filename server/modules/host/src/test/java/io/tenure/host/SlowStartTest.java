package io.tenure.host;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.host.lease.IdleRelease;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.TurnTask;
import io.tenure.runtime.Turns;
import io.tenure.wire.Call;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A region is lost, and its objects' calls reach a standby all at once. */
class SlowStartTest {
  private final ManualLoop loop = new ManualLoop();
  private final List<Reply> replies = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          loop, new SlowTurns(), IdleRelease.after(ofMinutes(10)), 1L << 30, replies::add);
  private long finishedTurns;
  private int names;

  private final class SlowTurns implements Turns {
    @Override
    public void run(TurnTask task) {
      loop.after(ofMillis(300).toNanos(), () -> task.runAndFinish(loop));
    }

    @Override
    public boolean isCold() {
      return finishedTurns < 10_000;
    }

    @Override
    public long finishedTurns() {
      return finishedTurns;
    }
  }

  @Test
  void standbyHasRunNoTurn_itTakesAFewObjects_andDeclinesTheRest() {
    becomeStandby();

    assertThat(servedOf(200, /* mayDecline= */ true)).isEqualTo(8);
    assertThat(replies).filteredOn(it -> it.getStatus() == Status.DECLINED).hasSize(192);
  }

  @Test
  void standbyHasRunMoreTurns_itTakesMoreObjects() {
    becomeStandby();
    finishedTurns = 1000;

    assertThat(servedOf(200, /* mayDecline= */ true)).isEqualTo(108);
  }

  @Test
  void standbyIsWarm_itTakesAll() {
    becomeStandby();
    finishedTurns = 10_000;

    assertThat(servedOf(2000, /* mayDecline= */ true)).isEqualTo(2000);
  }

  @Test
  void noOtherHostIsLeft_aColdStandbyTakesAll() {
    becomeStandby();

    assertThat(servedOf(200, /* mayDecline= */ false)).isEqualTo(200);
  }

  @Test
  void standbyHasCaughtUp_itSoonTakesObjectsAgain() {
    becomeStandby();
    servedOf(200, /* mayDecline= */ true);
    loop.runFor(2000);

    assertThat(servedOf(5, /* mayDecline= */ true)).isEqualTo(5);
  }

  /** Otherwise a cluster's first load would be scattered over all its regions. */
  @Test
  void hostIsAtHome_itTakesAllHoweverCold() {
    assertThat(servedOf(200, /* mayDecline= */ true)).isEqualTo(200);
  }

  /** As when a deploy has the standbys release all that they run. */
  @Test
  void hostIsAtHome_butOthersStillRunItsObjects_itTakesOnlyAFew() {
    host.setLoadIsReturning(true);
    loop.runFor(1000);

    assertThat(servedOf(200, /* mayDecline= */ true)).isEqualTo(8);
  }

  private void becomeStandby() {
    ClusterMap.Builder map = host.layout.map().toBuilder();
    map.addNodes(NodeInfo.newBuilder().setId("b-1").setRegion("b"));
    map.getGroupsBuilder(0).setHome("b").addHosts("b-1");
    host.layout = new Layout(map.build());
  }

  private long servedOf(int objects, boolean mayDecline) {
    replies.clear();
    IntStream.range(0, objects).forEach(_ -> host.take(nextCall(mayDecline)));
    loop.runFor(2000);
    assertThat(replies).hasSize(objects);
    return replies.stream().filter(it -> it.getStatus() == Status.OK).count();
  }

  private Call nextCall(boolean mayDecline) {
    return Call.newBuilder()
        .setId(++names)
        .setObject("counter/" + names)
        .setShard(StubbedHost.SHARD)
        .setMethod("get")
        .setChosen(true)
        .setMayDecline(mayDecline)
        .build();
  }
}
