package io.tenure.host;

import static io.tenure.flow.OverloadDetector.ON_TARGET;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Layout;
import io.tenure.host.lease.IdleRelease;
import io.tenure.loop.Loop;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnTask;
import io.tenure.runtime.Turns;
import io.tenure.wire.Batches;
import io.tenure.wire.Call;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Order;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.wire.Subscribe;
import io.tenure.wire.TurnAge;
import io.tenure.wire.WakeUp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostAdmissionTest {
  private static final long NEW_WORK = 1;
  private static final long RECOVERY = 2;
  private static final int RUNNING_OBJECTS = 1000;

  private static final TurnAge AGE = TurnAge.newBuilder().setSinceMillis(1).build();
  private static final ByteString ADD = ByteString.copyFromUtf8("{\"by\":1}");
  private static final ByteString POST =
      ByteString.copyFromUtf8("{\"text\":\"" + "x".repeat(2000) + "\"}");

  private final ManualLoop loop = new ManualLoop();
  private final List<Reply> replies = new ArrayList<>();
  private final List<Ticket> tickets = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          new SlowLoop(),
          new NotingTurns(),
          IdleRelease.after(Duration.ofHours(1)),
          1L << 30,
          replies::add);
  private boolean refusesTurns;
  private boolean isCold;
  private int sent;
  private int lost;
  private long passNanos;

  private final class SlowLoop implements Loop {
    @Override
    public long nanoTime() {
      return loop.nanoTime();
    }

    @Override
    public long wallMillis() {
      return loop.wallMillis();
    }

    @Override
    public void execute(Runnable task) {
      loop.after(passNanos, task);
    }

    @Override
    public void after(long delayNanos, Runnable task) {
      loop.after(delayNanos, task);
    }
  }

  private final class NotingTurns implements Turns {
    @Override
    public boolean isCold() {
      return isCold;
    }

    @Override
    public void run(TurnTask task) {
      tickets.add(task.ticket());
      loop.execute(
          () ->
              task.finished(
                  refusesTurns ? REFUSED : task.run(loop.nanoTime()), 0, loop.nanoTime()));
    }
  }

  @Test
  void aSocketsCallIsInterrupted_theNextDoesNotOvertakeItsResend() {
    loop.runFor(500);
    Call base = call("counter/room", "").build();
    host.take(base.toBuilder().setId(7).setSubscribe(Subscribe.getDefaultInstance()).build());
    loop.runFor(500);
    Call.Builder add = base.toBuilder().setMethod("add").setArguments(ADD);
    Order.Builder order = Order.newBuilder().setSubscription(7);
    Call first = add.setId(8).setOrder(order.setNumber(1)).build();
    host.take(first);
    loop.runFor(500);

    host.interrupt(first);
    host.take(add.setId(9).setOrder(order.setNumber(2)).build());
    loop.runFor(500);

    assertThat(replies)
        .extracting(Reply::getStatus)
        .containsExactly(Status.OK, Status.OK, Status.INTERRUPTED, Status.NOT_HERE);
  }

  @Test
  void theMapIsStillAnEdgesWithoutTheIdSecret_nothingIsClaimedOrRunUntilTheWholeOneComes() {
    Layout whole = host.layout;
    host.layout = new Layout(whole.map().toBuilder().setHidesIdSecret(true).build());
    loop.runFor(1000);

    host.hear(WakeUp.newBuilder().setShard(StubbedHost.SHARD).setObject("counter/a").build());
    host.hear(ClaimAhead.newBuilder().setShard(StubbedHost.SHARD).setObject("counter/b").build());
    add("counter/c");

    assertThat(host.batches).flatMap(it -> Batches.operationsOf(it)).noneMatch(it -> it.hasClaim());
    assertThat(tickets).isEmpty();
    host.layout = whole;
    add("counter/c");
    assertThat(replies).extracting(Reply::getStatus).containsExactly(Status.NOT_HERE, Status.OK);
  }

  @Test
  void commitsTakeALongerWay_thatIsNoOverload() {
    offer(1000, 100, 0);
    host.extraCommitTime = Duration.ofMillis(280);
    offer(5000, 100, 0);

    assertThat(replies).allMatch(reply -> reply.getHostPressure() == 0);
  }

  @Test
  void aShardIsFlooded_thatIsOverload() {
    host.shardBytesPerSecond = 2_000_000;
    for (int tick = 0; tick < 400; tick++) {
      for (int i = 0; i < 30; i++) {
        host.take(call("chat/" + sent++ % 3000, "post").setArguments(POST).build());
      }
      loop.runFor(10);
    }

    assertThat(replies.getLast().getHostPressure()).isGreaterThan(ON_TARGET);
  }

  @Test
  void recoveryFloodsTheLoop_itIsShed_andNewWorkIsNeitherRefusedNorLimited() {
    offerToASlowLoop(/* newWork= */ 3, /* recovery= */ 40);

    assertThat(repliesTo(RECOVERY)).anyMatch(it -> it.getStatus() == Status.OVERLOADED);
    assertThat(repliesTo(NEW_WORK))
        .hasSizeGreaterThan(2500)
        .allMatch(it -> it.getStatus() == Status.OK && it.getHostPressure() < ON_TARGET);
  }

  @Test
  void lostObjectsCrowdTheLoop_aCallWithoutAHintToAnObjectThatIsHereDoesNotWaitBehindThem() {
    add("counter/untouched");
    passNanos = Duration.ofMillis(40).toNanos();
    host.mailboxLag = Duration.ofMillis(200);
    loop.runFor(500);
    for (int i = 0; i <= 5000; i++) {
      Call.Builder call = call(i < 5000 ? "counter/" + i : "counter/untouched", "add");
      host.take(call.setArguments(ADD).setChosen(true).build());
    }

    loop.runFor(500);

    assertThat(replies).map(it -> it.getValue().toStringUtf8()).contains("2").hasSizeLessThan(2500);
  }

  @Test
  void newWorkFloodsTheLoop_itIsLimitedAndShed_andRecoveryIsNot() {
    offerToASlowLoop(/* newWork= */ 40, /* recovery= */ 3);

    assertThat(repliesTo(NEW_WORK))
        .anyMatch(it -> it.getStatus() == Status.OVERLOADED)
        .anyMatch(it -> it.getHostPressure() > ON_TARGET);
    assertThat(repliesTo(RECOVERY))
        .hasSizeGreaterThan(2500)
        .allMatch(it -> it.getStatus() == Status.OK);
  }

  @Test
  void newWorkFloodsALoopThatServesOnlyAFewHundredCallsASecond_edgesAreToldToHoldBack() {
    passNanos = Duration.ofMillis(500).toNanos();
    host.mailboxLag = Duration.ofMillis(500);
    offer(8000, /* newWork= */ 10, /* recovery= */ 0);

    assertThat(replies.getLast().getHostPressure()).isGreaterThan(2 * ON_TARGET);
  }

  @ParameterizedTest
  @CsvSource({"true, 3, 1, false", "false, 3, 1, true", "true, 8, 1, true", "true, 3, 10, true"})
  void aLoopIsSecondsLate_edgesHoldBack_unlessItIsColdAndCanStillServeAllInTime(
      boolean isLoopCold, int lagSeconds, int callsPerTick, boolean holdBack) {
    isCold = isLoopCold;
    passNanos = Duration.ofSeconds(3).toNanos();
    host.mailboxLag = Duration.ofSeconds(lagSeconds);
    offer(12_000, callsPerTick, /* recovery= */ 0);

    assertThat(replies.stream().anyMatch(it -> it.getHostPressure() > 0)).isEqualTo(holdBack);
  }

  @Test
  void aFloodOfMessagesCrowdsTheLoop_aCallThatATurnWaitsForDoesNotWaitBehindThem() {
    passNanos = Duration.ofMillis(40).toNanos();
    host.mailboxLag = Duration.ofMillis(200);
    loop.runFor(500);
    ObjectOrigin.Builder origin = ObjectOrigin.newBuilder().setObject("counter/caller");
    for (int i = 0; i <= 5000; i++) {
      Call.Builder call = call("counter/" + i, "add").setArguments(ADD).setId(i);
      host.take(call.setOrigin(i < 5000 ? origin : origin.setAge(AGE)).build());
    }

    loop.runFor(500);

    assertThat(replies).map(Reply::getId).contains(5000L).hasSizeLessThan(2500);
  }

  @Test
  void theHostIsOverloaded_someAlarmsStillRing() {
    host.mailboxLag = Duration.ofSeconds(1);
    offer(4000, 60, 0);
    assertThat(host.saidItIsFull).isTrue();
    double claims = host.meters.counter("tenure.host.claims").count();

    for (int i = 0; i < 100; i++) {
      host.hear(WakeUp.newBuilder().setShard(StubbedHost.SHARD).setObject("chat/" + i).build());
    }

    assertThat(host.meters.counter("tenure.host.claims").count() - claims).isBetween(1.0, 50.0);
  }

  @Test
  void aTurnIsRefused_itsCallerHearsOfOverload_andTheObjectServesOn() {
    refusesTurns = true;
    add("counter/x");
    refusesTurns = false;
    add("counter/x");

    assertThat(replies).map(Reply::getStatus).containsExactly(Status.OVERLOADED, Status.OK);
    assertThat(replies.getLast().getValue().toStringUtf8()).isEqualTo("1");
  }

  @Test
  void objectsAreNewOrBusyOrHaveRested_theirTurnsWaitInDifferentLines() {
    add("counter/x");
    add("counter/x");
    loop.runFor(3000);
    add("counter/x");

    assertThat(tickets).map(Ticket::habit).hasSize(3).doesNotHaveDuplicates();
  }

  private void add(String object) {
    host.take(call(object, "add").setArguments(ADD).build());
    loop.runFor(200);
  }

  /** Sends so many calls of each class every 10 ms. */
  private void offer(int millis, int newWork, int recovery) {
    for (int tick = 0; tick < millis / 10; tick++) {
      for (int i = 0; i < newWork + recovery; i++) {
        String name = i < newWork ? "" + sent++ % RUNNING_OBJECTS : "lost-" + lost++;
        Call.Builder call = call("counter/" + name, "add").setArguments(ADD);
        host.take(call.setChosen(true).setId(i < newWork ? NEW_WORK : RECOVERY).build());
      }
      loop.runFor(10);
    }
  }

  /** Each pass of the loop takes 40 ms, in which it serves 64 calls. */
  private void offerToASlowLoop(int newWork, int recovery) {
    for (int i = 0; i < RUNNING_OBJECTS; i++) {
      host.take(call("counter/" + i, "add").setArguments(ADD).setChosen(true).build());
    }
    loop.runFor(1000);
    passNanos = Duration.ofMillis(40).toNanos();
    host.mailboxLag = Duration.ofMillis(200);
    offer(14_000, newWork, recovery);
  }

  private List<Reply> repliesTo(long id) {
    return replies.stream().filter(reply -> reply.getId() == id).toList();
  }

  private static Call.Builder call(String object, String method) {
    return Call.newBuilder().setShard(StubbedHost.SHARD).setObject(object).setMethod(method);
  }
}
