package io.tenure.host.shard;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.host.StubbedHost;
import io.tenure.host.lease.IdleRelease;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Turns;
import io.tenure.wire.Call;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RebalancerTest {
  private static final List<String> OBJECTS =
      IntStream.range(0, 20_000).mapToObj(i -> "counter/" + i).toList();

  private final ManualLoop loop = new ManualLoop();
  private final List<Status> replies = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          Turns.unwatchedOn(loop),
          IdleRelease.after(ofMinutes(10)),
          1L << 30,
          reply -> replies.add(reply.getStatus()));

  @BeforeEach
  void takeEveryObject() {
    for (String object : OBJECTS) {
      call(object);
      loop.runFor(1);
    }
    assertThat(heldAfterSeconds(10)).isEqualTo(OBJECTS.size());
  }

  @Test
  void whenANewcomerServes_itsShareGoesLittleByLittleAndTheRestStays() {
    host.shareWith("a-2");
    host.steadyHosts.add("a-2");

    assertThat(heldAfterSeconds(2)).isBetween(18_000, 19_000);
    assertThat(heldAfterSeconds(20)).isEqualTo(ownedBy("a-1").size());
    assertThat(Set.copyOf(host.invited)).isEqualTo(Set.copyOf(ownedBy("a-2")));
  }

  @Test
  void whenHomeReturns_aStandbyHandsBackSlowlyAtFirstAndThenFast() {
    host.standInFor("b-1");
    assertThat(heldAfterSeconds(20)).isEqualTo(OBJECTS.size());

    host.steadyHosts.add("b-1");

    assertThat(heldAfterSeconds(2)).isBetween(17_000, 19_900);
    assertThat(heldAfterSeconds(8)).isZero();
  }

  @Test
  void whenHomeReturns_busyObjectsGoFirst_andAllArriveActive() {
    host.standInFor("b-1");
    List<String> busy = OBJECTS.subList(0, 50);

    host.steadyHosts.add("b-1");
    // Their 1,250 calls a second take this long to hand over.
    for (int millis = 0; millis < 8000; millis += 40) {
      busy.stream().filter(it -> !host.invited.contains(it)).forEach(this::call);
      loop.runFor(40);
    }

    assertThat(host.invited).containsAll(busy).hasSizeLessThan(OBJECTS.size() / 2);
    assertThat(heldAfterSeconds(8)).isZero();
    assertThat(Set.copyOf(host.invited)).isEqualTo(Set.copyOf(OBJECTS));
  }

  @Test
  void whileItsNodeIsCold_aHostAsksToBeHandedNothing_butDeclinesNoCall() {
    host.setNodeIsCold(true);
    Call.Builder call = Call.newBuilder().setObject("counter/new").setShard(StubbedHost.SHARD);
    host.take(call.setMethod("get").setChosen(true).setMayDecline(true).build());
    loop.runFor(2000);
    assertThat(host.saidItIsFull).isTrue();
    assertThat(replies).hasSize(OBJECTS.size() + 1).containsOnly(Status.OK);

    host.setNodeIsCold(false);
    loop.runFor(2000);
    assertThat(host.saidItIsFull).isFalse();
  }

  @Test
  void untilTheNewcomerServes_nothingGoes() {
    host.shareWith("a-2");
    assertThat(heldAfterSeconds(30)).isEqualTo(OBJECTS.size());

    host.steadyHosts.add("a-2");
    assertThat(heldAfterSeconds(20)).isEqualTo(ownedBy("a-1").size());
  }

  @Test
  void whenAnOldHintBringsACallForAnObjectThatHasGone_itIsNotClaimedBack() {
    host.shareWith("a-2");
    host.steadyHosts.add("a-2");
    int held = heldAfterSeconds(20);

    call(ownedBy("a-2").getFirst());

    assertThat(heldAfterSeconds(1)).isEqualTo(held);
    assertThat(replies.getLast()).isEqualTo(Status.NOT_HERE);
  }

  @Test
  void whileItsOwnMailboxIsBehind_aHostAsksToBeHandedNothing() {
    host.mailboxLag = ofMillis(300);
    loop.runFor(2000);
    assertThat(host.saidItIsFull).isTrue();

    host.mailboxLag = ofMillis(1);
    loop.runFor(2000);
    assertThat(host.saidItIsFull).isFalse();
  }

  @Test
  void whileItsNodesReplicasCatchUp_aHostAsksToBeHandedNothing() {
    host.setNodeIsCatchingUp(true);
    loop.runFor(2000);
    assertThat(host.saidItIsFull).isTrue();

    host.setNodeIsCatchingUp(false);
    loop.runFor(2000);
    assertThat(host.saidItIsFull).isFalse();
  }

  private List<String> ownedBy(String owner) {
    var crew = host.layout.crew(StubbedHost.SHARD);
    return OBJECTS.stream().filter(it -> crew.ownerOf(it).orElseThrow().equals(owner)).toList();
  }

  private void call(String object) {
    host.take(
        Call.newBuilder().setObject(object).setShard(StubbedHost.SHARD).setMethod("get").build());
  }

  private int heldAfterSeconds(int seconds) {
    loop.runFor(seconds * 1000L);
    return (int) host.meters.get("tenure.host.activations").gauge().value();
  }
}
