package io.tenure.host.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.flow.Limiter;
import io.tenure.host.StubbedHost;
import io.tenure.host.lease.IdleRelease;
import io.tenure.host.object.Activation;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Turns;
import io.tenure.wire.Call;
import io.tenure.wire.Load;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MemoryTest {
  private static final int BUDGET_BYTES = 100 * Activation.OVERHEAD_BYTES;

  private final ManualLoop loop = new ManualLoop();
  private final List<Status> statuses = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          Turns.unwatchedOn(loop),
          IdleRelease.after(Duration.ofHours(1)),
          BUDGET_BYTES,
          reply -> statuses.add(reply.getStatus()));

  @Test
  void newNamesStreamThroughAFullHost_anObjectThatIsCalledNowAndThenKeepsItsLease() {
    for (int second = 0; second < 1000; second++) {
      call("counter/once-" + second);
      if (second % 5 == 0) {
        call("counter/regular");
      }
      loop.runFor(1000);
    }
    assertThat(host.meters.counter("tenure.host.claims").count()).isEqualTo(1001);
    assertThat(host.meters.get("tenure.host.memory.bytes").gauge().value())
        .isLessThanOrEqualTo(BUDGET_BYTES);
  }

  /** The time limit ends a search for room that would otherwise go on for ever. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void fullOfInheritedObjectsWhoseClaimsAreNotCommitted_refusesMoreUntilTheyAre() {
    host.inheritEverything();
    call("counter/first");
    loop.runFor(1000);

    for (int i = 0; i < 200; i++) {
      call("counter/orphan-" + i);
      loop.runFor(i % 10 == 0 ? 1 : 0);
    }
    loop.runFor(1000);

    assertThat(host.meters.counter("tenure.host.memory.refusals").count()).isPositive();
    assertThat(statuses).hasSize(201);
    call("counter/last");
    loop.runFor(1000);
    assertThat(statuses).hasSize(202).last().isEqualTo(Status.OK);
  }

  @Test
  void aFullHostHasOnlyWarmLeasesToGiveUp_itDoesSoForALoadAsForAClaim() {
    host.lease.setSequence(1);
    loop.runFor(200);
    for (int i = 0; i < 500; i++) {
      call("counter/once-" + i);
      loop.runFor(5);
    }
    loop.runFor(1000);

    assertThat(host.loads).isNotEmpty();
    assertThat(statuses).hasSize(500).containsOnly(Status.OK);
  }

  @Test
  void heapIsNearlyFull_callsWaitUntilThereIsRoomAndKeepTheirLease() {
    host.isHeapNearlyFull = true;
    call("counter/x");
    loop.runFor(5000);
    assertThat(statuses).isEmpty();

    host.isHeapNearlyFull = false;
    loop.runFor(1000);

    assertThat(statuses).containsExactly(Status.OK);
    assertThat(host.meters.counter("tenure.host.claims").count()).isEqualTo(1);
  }

  @Test
  void stateOutgrowsTheBudget_everyObjectKeepsItsLease() {
    var post = ByteString.copyFromUtf8("{\"text\":\"" + "x".repeat(5000) + "\"}");
    for (int second = 0; second < 100; second++) {
      Call.Builder call = Call.newBuilder().setObject("chat/" + second % 50).setMethod("post");
      host.take(call.setShard(StubbedHost.SHARD).setArguments(post).build());
      loop.runFor(1000);
    }
    assertThat(statuses).hasSize(100).containsOnly(Status.OK);
    assertThat(host.meters.counter("tenure.host.claims").count()).isEqualTo(50);
    assertThat(host.meters.get("tenure.host.memory.bytes").gauge().value())
        .isLessThanOrEqualTo(BUDGET_BYTES);
  }

  @Test
  void nothingFitsIntoASmallPage_theLoadIsMadeAgainInFull() {
    host.lease.setSequence(1);
    host.cutsSmallPagesShort = true;

    call("counter/x");
    loop.runFor(1000);

    assertThat(host.loads).map(Load::getMostBytes).containsExactly(Limiter.SMALL_BYTES, 0);
    assertThat(statuses).containsExactly(Status.OK);
  }

  private void call(String object) {
    host.take(
        Call.newBuilder().setObject(object).setShard(StubbedHost.SHARD).setMethod("get").build());
  }
}
