package io.tenure.host.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.host.StubbedHost;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Turns;
import io.tenure.wire.Call;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** To a machine that was suspended, the wall clock has jumped and the monotonic clock has not. */
class SuspendedHostTest {
  private final ManualLoop loop = new ManualLoop();
  private final List<Status> replies = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          Turns.unwatchedOn(loop),
          IdleRelease.after(Duration.ofHours(1)),
          1 << 30,
          reply -> replies.add(reply.getStatus()));

  @BeforeEach
  void ownACounter() {
    loop.runFor(1000);
    read();
    loop.runFor(200);
    assertThat(replies).containsExactly(Status.OK);
    replies.clear();
  }

  @ParameterizedTest
  @ValueSource(longs = {1500, 20_000, -20_000})
  void hostWakes_itAnswersNoReadFromItsOldLease(long jumpMillis) {
    host.isCutOff = true;
    loop.jumpWallClock(jumpMillis);

    read();
    loop.runFor(100);

    assertThat(replies).isEmpty();
  }

  @Test
  void answerToARenewalWaitedInTheSocket_itDoesNotRenewTheLease() {
    host.isCutOff = true;
    loop.runFor(600);
    loop.jumpWallClock(20_000);
    host.applyFirstUnanswered();

    read();
    loop.runFor(100);

    assertThat(replies).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {86_400_000, -86_400_000})
  void wallClockWasOnlySet_theNextRenewalLetsTheReadThrough(long jumpMillis) {
    loop.jumpWallClock(jumpMillis);

    read();
    loop.runFor(600);

    assertThat(replies).containsExactly(Status.OK);
  }

  private void read() {
    Call.Builder call = Call.newBuilder().setShard(StubbedHost.SHARD).setChosen(true);
    host.take(call.setObject("counter/x").setMethod("get").build());
  }
}
