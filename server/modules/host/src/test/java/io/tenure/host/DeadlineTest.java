package io.tenure.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.host.lease.IdleRelease;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each turn waits a second for a thread. */
class DeadlineTest {
  private long edgeNanos;
  private int clockId;
  private final ManualLoop loop = new ManualLoop();
  private final List<Reply> replies = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          task -> loop.after(Duration.ofSeconds(1).toNanos(), () -> task.runAndFinish(loop)),
          IdleRelease.after(Duration.ofHours(1)),
          1L << 30,
          replies::add);

  @Test
  void turnsCannotStart_aCallIsDroppedAtItsDeadlineAndNeverRuns() {
    host.isHeapNearlyFull = true;
    add(3000);
    loop.runFor(2900);
    assertThat(replies).isEmpty();

    loop.runFor(400);
    assertThat(replies).map(Reply::getStatus).containsExactly(Status.EXPIRED);
    assertNothingWasAdded();
  }

  @Test
  void theDeadlinePassesWhileTheTurnWaitsForAThread_itNeverRuns() {
    add(500);
    loop.runFor(2000);

    assertThat(replies).map(Reply::getStatus).containsExactly(Status.EXPIRED);
    assertNothingWasAdded();
  }

  @Test
  void aCallSpentAllItsTimeOnACutLink_theEdgesNextCallShowsThatAndItNeverRuns() {
    add(9500);
    edgeNanos += Duration.ofSeconds(12).toNanos();
    assertNothingWasAdded();

    assertThat(replies).map(Reply::getStatus).containsExactly(Status.EXPIRED, Status.OK);
  }

  @Test
  void aCallOfTheEdgesEarlierProcessStragglesIn_itsClockExpiresNothing() {
    add(9500);
    clockId = 1;
    edgeNanos += Duration.ofDays(1).toNanos();
    add(9500);
    loop.runFor(3000);

    assertThat(replies).map(Reply::getStatus).containsExactly(Status.OK, Status.OK);
  }

  @Test
  void aCallWaitedForAPausedHostBeyondItsDeadline_itNeverRunsThoughNoOtherFollows() {
    add(9500);
    loop.runFor(2000);
    loop.standStill(15_000);
    edgeNanos += Duration.ofSeconds(2).toNanos();
    add(9500);
    loop.runFor(2000);

    assertThat(replies).map(Reply::getStatus).containsExactly(Status.OK, Status.EXPIRED);
  }

  @Test
  void aCallWasSentAsThePauseEnded_itRuns() {
    add(9500);
    loop.runFor(2000);
    loop.standStill(15_000);
    edgeNanos += Duration.ofSeconds(17).toNanos();
    add(9500);
    loop.runFor(3000);

    assertThat(replies).map(Reply::getStatus).containsExactly(Status.OK, Status.OK);
  }

  @Test
  void anEdgesFirstCallWaitedForAPausedHostBeyondItsDeadline_itNeverRuns() {
    loop.runFor(2000);
    Call.Builder call = callWith(9500).setGivenUpWallMillis(loop.wallMillis() + 10_000);
    loop.standStill(15_000);
    host.take(call.build());
    loop.runFor(2000);

    assertNothingWasAdded();
  }

  @Test
  void aCallSpentAllItsTimeOnACutLinkAndNoOtherFollows_itNeverRuns() {
    Call.Builder call = callWith(9500).setGivenUpWallMillis(loop.wallMillis() + 10_000);
    loop.runFor(15_000);
    host.take(call.build());
    loop.runFor(2000);

    assertNothingWasAdded();
  }

  @Test
  void aDelayedCallArrivesJustInTimeAndThenWaitsForItsTurn_itNeverRuns() {
    Call.Builder call = callWith(9500).setGivenUpWallMillis(loop.wallMillis() + 10_000);
    loop.runFor(9800);
    host.take(call.build());
    loop.runFor(2000);

    assertNothingWasAdded();
  }

  @Test
  void theHostsWallClockIsNineSecondsAhead_aWaitingCallIsTurnedBackWithAReadingOfThatClock() {
    Call.Builder call = callWith(9500).setGivenUpWallMillis(loop.wallMillis() + 10_000);
    loop.jumpWallClock(9500);
    long arrivedMillis = loop.wallMillis();
    host.take(call.build());
    loop.runFor(2000);

    assertThat(replies).map(Reply::getStatus).containsExactly(Status.NOT_HERE);
    assertThat(replies.getFirst().getWallMillis()).isBetween(arrivedMillis, loop.wallMillis());
    assertNothingWasAdded();
  }

  @Test
  void theHostsWallClockIsAMinuteBehind_aDelayedFirstCallNeverRuns() {
    delayAFirstCall(15_000, /* hostBehindMillis= */ 60_000);

    assertNothingWasAdded();
  }

  /** Expected to fail: see journal/bugs/dropped-call-runs-later.md. */
  @Test
  void aFirstCallIsDelayedByAsMuchAsTheHostsWallClockIsBehind_itNeverRuns_expectedToFail() {
    delayAFirstCall(15_000, /* hostBehindMillis= */ 15_000);

    assertThat(totalAfterOneMore()).isEqualTo("2");
  }

  private void delayAFirstCall(long delayMillis, long hostBehindMillis) {
    Call.Builder call = callWith(9500).setGivenUpWallMillis(loop.wallMillis() + 10_000);
    loop.jumpWallClock(-hostBehindMillis);
    loop.runFor(delayMillis);
    host.take(call.build());
    loop.runFor(2000);
  }

  private void assertNothingWasAdded() {
    assertThat(totalAfterOneMore()).isEqualTo("1");
  }

  private String totalAfterOneMore() {
    host.isHeapNearlyFull = false;
    add(10_000);
    loop.runFor(2000);
    return replies.getLast().getValue().toStringUtf8();
  }

  private void add(int timeLeftMillis) {
    host.take(callWith(timeLeftMillis).build());
  }

  private Call.Builder callWith(int timeLeftMillis) {
    return Call.newBuilder()
        .setObject("counter/x")
        .setMethod("add")
        .setArguments(ByteString.copyFromUtf8("{\"by\":1}"))
        .setShard(StubbedHost.SHARD)
        .setSentNanos(edgeNanos)
        .setClockId(clockId)
        .setTimeLeftMillis(timeLeftMillis);
  }
}
