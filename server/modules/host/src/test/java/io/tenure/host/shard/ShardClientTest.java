package io.tenure.host.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.host.StubbedHost;
import io.tenure.host.lease.IdleRelease;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Turns;
import io.tenure.wire.Call;
import io.tenure.wire.Leader;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardClientTest {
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
  void openTenancy() {
    loop.runFor(1000);
  }

  @Test
  void hostReturnsAfterLong_itTurnsCallsAwayUntilItHasATenancyAgain() {
    loseTenancyAfter(5000);

    call();
    assertThat(replies).containsExactly(Status.SHARD_UNREACHABLE);

    loop.runFor(40);
    call();
    loop.runFor(100);
    assertThat(replies).containsExactly(Status.SHARD_UNREACHABLE, Status.OK);
  }

  @Test
  void hostOnlyJustLostItsTenancy_callsWaitForTheNext() {
    loseTenancyAfter(1500);

    call();
    loop.runFor(200);

    assertThat(replies).containsExactly(Status.OK);
  }

  @Test
  void newLeaderDropsBatchesBeforeItServes_theyGoAgainAsSoonAsItDoes() {
    Leader nobody = Leader.newBuilder().setGroup(StubbedHost.SHARD).setTerm(2).build();
    Leader elected = nobody.toBuilder().setNode("a-1").build();
    host.isCutOff = true;
    call();
    loop.runFor(10);
    host.hear(elected);
    host.hear(nobody);
    host.isCutOff = false;

    host.hear(elected.toBuilder().setIsServing(true).build());
    loop.runFor(40);

    assertThat(replies).containsExactly(Status.OK);
  }

  private void loseTenancyAfter(int millis) {
    host.isCutOff = true;
    loop.runFor(millis);
    host.isCutOff = false;
    // A host that was frozen first reads the results that were already on their way.
    host.applyFirstUnanswered();
    host.endTenancy();
  }

  private void call() {
    Call.Builder call = Call.newBuilder().setShard(StubbedHost.SHARD).setChosen(true);
    host.take(call.setObject("counter/x").setMethod("get").build());
  }
}
