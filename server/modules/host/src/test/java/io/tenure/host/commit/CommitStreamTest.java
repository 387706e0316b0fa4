package io.tenure.host.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.host.StubbedHost;
import io.tenure.host.lease.IdleRelease;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Turns;
import io.tenure.wire.Call;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitStreamTest {
  private static final int CALLS = 100;
  private static final ByteString POST =
      ByteString.copyFromUtf8("{\"text\":\"" + "x".repeat(50_000) + "\"}");
  private static final ByteString ADD = ByteString.copyFromUtf8("{\"by\":1}");

  private final ManualLoop loop = new ManualLoop();
  private final List<Status> statuses = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          Turns.unwatchedOn(loop),
          IdleRelease.after(Duration.ofHours(1)),
          1L << 30,
          reply -> statuses.add(reply.getStatus()));

  @Test
  void burstIsFarMoreThanTheShardTakesInATenancy_theCallsWait_andRenewalsStayQuick() {
    host.shardBytesPerSecond = 2_000_000;

    for (int i = 0; i < CALLS; i++) {
      Call.Builder call = Call.newBuilder().setObject("chat/" + i).setMethod("post");
      host.take(call.setShard(StubbedHost.SHARD).setArguments(POST).build());
      loop.runFor(4);
    }
    loop.runFor(8000);

    assertThat(statuses).hasSize(CALLS).containsOnly(Status.OK);
    assertThat(host.slowestBatch).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void theShardsArchiveIsBehind_callsRunAtTheRateThatItAllows() {
    host.allowedBytesPerSecond = 500_000;

    for (int i = 0; i < CALLS; i++) {
      Call.Builder call = Call.newBuilder().setObject("chat/" + i).setMethod("post");
      host.take(call.setShard(StubbedHost.SHARD).setArguments(POST).build());
      loop.runFor(30);
    }
    assertThat(statuses).hasSizeBetween(5, CALLS / 2);

    host.allowedBytesPerSecond = 0;
    loop.runFor(2000);
    assertThat(statuses).hasSize(CALLS).containsOnly(Status.OK);
  }

  @Test
  void aLargeWriteHasUsedUpTheRate_onlyTheNextLargeOneWaits() {
    call("chat/a", "post", POST);
    host.allowedBytesPerSecond = 1000;
    loop.runFor(2000);
    call("chat/a", "post", POST);
    assertThat(statuses).hasSize(2);

    call("chat/b", "post", POST);
    assertThat(statuses).hasSize(2);
    call("counter/x", "add", ADD);
    call("counter/x", "get", ByteString.EMPTY);
    assertThat(statuses).hasSize(4).containsOnly(Status.OK);
  }

  @Test
  void smallWritesHaveUsedUpTheRate_theyWait_andReadsGoOn() {
    host.allowedBytesPerSecond = 1;
    call("counter/x", "add", ADD);
    call("counter/x", "add", ADD);
    statuses.clear();

    call("counter/y", "add", ADD);
    assertThat(statuses).isEmpty();
    call("counter/z", "get", ByteString.EMPTY);
    assertThat(statuses).containsExactly(Status.OK);
  }

  @Test
  void smallWritesHaveUsedUpTheRate_aLargeOneStillGetsItsTurn() {
    call("chat/a", "post", POST);
    host.allowedBytesPerSecond = 1;
    call("counter/x", "add", ADD);
    call("counter/x", "add", ADD);
    statuses.clear();

    call("counter/y", "add", ADD);
    assertThat(statuses).isEmpty();
    call("chat/a", "post", POST);
    assertThat(statuses).containsExactly(Status.OK);
  }

  private void call(String object, String method, ByteString arguments) {
    Call.Builder call = Call.newBuilder().setObject(object).setMethod(method);
    host.take(call.setShard(StubbedHost.SHARD).setArguments(arguments).build());
    loop.runFor(200);
  }
}
