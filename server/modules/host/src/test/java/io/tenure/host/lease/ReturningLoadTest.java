package io.tenure.host.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Ping;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReturningLoadTest {
  private static final int OWN_SHARD = 2;
  private static final int OTHERS_SHARD = 3;

  private final ManualLoop loop = new ManualLoop();
  private final ReturningLoad load =
      new ReturningLoad(
          context(),
          () -> this.isCatchingUp,
          () -> this.keepsUp && !this.slowsTheReturn,
          () -> this.keepsUp);
  private List<Integer> shardsWithStrays = List.of();
  private int pings;
  private boolean isSilent;
  private boolean isCatchingUp;
  private boolean keepsUp;
  private boolean slowsTheReturn;

  @Test
  void standbyServesItsObjects_isUnderWayUntilThatEnds_andNeverAgain() {
    shardsWithStrays = List.of(OWN_SHARD);
    loop.runFor(30_000);
    assertThat(load.isUnderWay()).isTrue();

    shardsWithStrays = List.of();
    loop.runFor(2500);
    assertThat(load.isUnderWay()).isFalse();

    shardsWithStrays = List.of(OWN_SHARD);
    pings = 0;
    loop.runFor(5000);
    assertThat(load.isUnderWay()).isFalse();
    assertThat(pings).isZero();
  }

  @Test
  void nodeStandsStillAsItStarts_itDoesNotTakeTheSilenceForAnAnswer() {
    loop.standStill(4000);
    isSilent = true;
    loop.runFor(1000);
    assertThat(load.mayBeUnderWay()).isTrue();

    isSilent = false;
    loop.runFor(1000);

    assertThat(load.mayBeUnderWay()).isFalse();
  }

  @Test
  void straysAreOfAnotherRegionsShard_nothingWaits() {
    shardsWithStrays = List.of(OTHERS_SHARD, 99);

    loop.runFor(1000);

    assertThat(pings).isPositive();
    assertThat(load.isUnderWay()).isFalse();
  }

  @Test
  void objectsNeverComeBackThoughTheHostKeepsUp_theWaitEnds() {
    shardsWithStrays = List.of(OWN_SHARD);
    keepsUp = true;

    loop.runFor(25_000);

    assertThat(load.isUnderWay()).isFalse();
  }

  @Test
  void hostFallsBehindAgainAndAgain_noTimeEndsTheWait() {
    shardsWithStrays = List.of(OWN_SHARD);

    for (int i = 0; i < 60; i++) {
      keepsUp = i % 2 == 0;
      loop.runFor(5000);
      assertThat(load.isUnderWay()).isTrue();
    }
  }

  @Test
  void hostKeepsUpButAJobSlowsTheReturnAgainAndAgain_theWaitEndsWithinAMinute() {
    shardsWithStrays = List.of(OWN_SHARD);
    keepsUp = true;

    for (int i = 0; i < 9; i++) {
      slowsTheReturn = i % 4 != 3;
      loop.runFor(5000);
      assertThat(load.isUnderWay()).isTrue();
    }
    loop.runFor(10_000);

    assertThat(load.isUnderWay()).isFalse();
  }

  /** After a long outage, the standbys start its objects only as it begins to catch up. */
  @Test
  void nodeCatchesUpForLong_itStillWaitsForItsObjects() {
    isCatchingUp = true;
    loop.runFor(60_000);
    isCatchingUp = false;

    shardsWithStrays = List.of(OWN_SHARD);
    loop.runFor(1000);

    assertThat(load.isUnderWay()).isTrue();
  }

  @Test
  void standbyIsSilentForSomeSeconds_thatDoesNotEndTheWait() {
    shardsWithStrays = List.of(OWN_SHARD);
    loop.runFor(5000);

    isSilent = true;
    loop.runFor(6000);
    assertThat(load.isUnderWay()).isTrue();

    loop.runFor(5000);
    assertThat(load.isUnderWay()).isFalse();
  }

  @Test
  void theLastCallsOfAHeavyLoadAreNotWaitedFor_butALightLoadIs() {
    assertThat(ReturningLoad.isNotable(40, 3000)).isFalse();
    assertThat(ReturningLoad.isNotable(100, 3000)).isTrue();
    assertThat(ReturningLoad.isNotable(40, 40)).isTrue();
    assertThat(ReturningLoad.isNotable(5, 5)).isFalse();
  }

  private void asked(Address host) {
    pings++;
    if (isSilent) {
      return;
    }
    Ping answer = Ping.newBuilder().addAllBusyShardsWithStrays(shardsWithStrays).build();
    loop.execute(() -> load.receive(host, answer));
  }

  private Context context() {
    NodeInfo self = NodeInfo.newBuilder().setId("a-1").setRegion("a").build();
    Group.Builder shard = Group.newBuilder().setKind(Group.Kind.SHARD).addWeights(1).addWeights(0);
    var layout =
        new Layout(
            ClusterMap.newBuilder()
                .addNodes(self)
                .addNodes(NodeInfo.newBuilder().setId("b-1").setRegion("b"))
                .addGroups(
                    shard.clone().setId(OWN_SHARD).setHome("a").addHosts("a-1").addHosts("b-1"))
                .addGroups(
                    shard.clone().setId(OTHERS_SHARD).setHome("b").addHosts("b-1").addHosts("a-1"))
                .build());
    return new Context(
        self,
        Address.returningLoad("a-1"),
        loop,
        (to, _) -> asked(to),
        new SplittableRandom(1),
        () -> layout,
        new SimpleMeterRegistry());
  }
}
