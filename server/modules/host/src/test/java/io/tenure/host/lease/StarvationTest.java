package io.tenure.host.lease;

import static io.tenure.host.lease.Starvation.State.STANDING_ASIDE;
import static io.tenure.host.lease.Starvation.State.STARVED;
import static io.tenure.host.lease.Starvation.State.WELL;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class StarvationTest {
  private static final Ping HAS_ROOM = Ping.getDefaultInstance();
  private static final Ping FULL = Ping.newBuilder().setIsFull(true).build();
  private static final Ping UNFIT = Ping.newBuilder().setIsUnfit(true).build();

  private final ManualLoop loop = new ManualLoop();
  private final List<Starvation.State> changes = new ArrayList<>();
  private final Starvation starvation = new Starvation(context(), this::probe, changes::add);
  private Optional<Ping> othersAnswer = Optional.of(HAS_ROOM);
  private boolean probesFail;
  private int probes;
  private int pings;

  @Test
  void timersArePunctual_nothingIsProbedOrAsked() {
    loop.runFor(60_000);

    assertThat(probes + pings).isZero();
  }

  @Test
  void getsAnEighthOfACoreWhileAnotherHasRoom_standsAsideWithinThreeSeconds() {
    starveFor(3);

    assertThat(starvation.state()).isEqualTo(STANDING_ASIDE);
  }

  @Test
  void loopIsLateButTheProcessHasCores_nothingMovesAndProbesAreFew() {
    stutterFor(30);

    assertThat(changes).isEmpty();
    assertThat(probes).isBetween(1, 10);
  }

  @Test
  void onePauseFailsOneProbe_nothingMoves() {
    probesFail = true;
    while (probes == 0) {
      loop.standStill(88);
      loop.runFor(12);
    }
    probesFail = false;

    stutterFor(10);

    assertThat(changes).isEmpty();
  }

  @Test
  void everyOtherHostIsFullOrUnfitOrSilent_nothingMoves() {
    for (Optional<Ping> answer :
        List.of(Optional.of(FULL), Optional.of(UNFIT), Optional.<Ping>empty())) {
      othersAnswer = answer;
      starveFor(10);
    }

    assertThat(changes).containsExactly(STARVED);
  }

  @Test
  void standsAside_comesBackIfTheOthersAreUnfitButNotIfTheyAreFull() {
    starveFor(3);
    othersAnswer = Optional.of(FULL);
    starveFor(30);
    assertThat(starvation.state()).isEqualTo(STANDING_ASIDE);

    othersAnswer = Optional.of(UNFIT);
    starveFor(6);

    assertThat(starvation.state()).isEqualTo(STARVED);
  }

  @Test
  void isPunctualOnlyBecauseItIsIdle_staysAsideUntilItPassesItsProbes() {
    starveFor(3);

    loop.runFor(600_000);
    assertThat(starvation.state()).isEqualTo(STANDING_ASIDE);

    assertThat(secondsToRecover()).isBetween(2, 6);
  }

  @Test
  void eachRelapseDoublesThePause_untilTheHostHasBeenWellForLong() {
    List<Integer> seconds = new ArrayList<>();
    for (int wellMillis : List.of(0, 0, 0, 0, 300_000)) {
      loop.runFor(wellMillis);
      while (starvation.state() == WELL) {
        starveFor(1);
      }
      seconds.add(secondsToRecover());
    }

    assertThat(seconds.subList(0, 4)).isSorted().doesNotHaveDuplicates();
    assertThat(seconds.get(3)).isGreaterThan(24);
    assertThat(seconds.getLast()).isLessThan(7);
  }

  private int secondsToRecover() {
    probesFail = false;
    int seconds = 0;
    for (; starvation.state() != WELL; seconds++) {
      loop.runFor(1000);
    }
    return seconds;
  }

  private void starveFor(int seconds) {
    probesFail = true;
    stutterFor(seconds);
  }

  private void stutterFor(int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      loop.standStill(88);
      loop.runFor(12);
    }
  }

  private void probe(Consumer<Boolean> isStarved) {
    probes++;
    boolean verdict = probesFail;
    loop.after(Duration.ofMillis(400).toNanos(), () -> isStarved.accept(verdict));
  }

  private void asked(Address host) {
    pings++;
    assertThat(host).isEqualTo(Address.host("other"));
    othersAnswer.ifPresent(answer -> loop.execute(() -> starvation.receive(host, answer)));
  }

  private Context context() {
    Group.Builder shard = Group.newBuilder().setKind(Group.Kind.SHARD);
    var layout =
        new Layout(
            ClusterMap.newBuilder()
                .addGroups(shard.clone().setId(2).addHosts("self").addHosts("other"))
                .addGroups(shard.clone().setId(3).addHosts("stranger"))
                .build());
    return new Context(
        NodeInfo.newBuilder().setId("self").build(),
        Address.starvation("self"),
        loop,
        (to, _) -> asked(to),
        new SplittableRandom(1),
        () -> layout,
        new SimpleMeterRegistry());
  }
}
