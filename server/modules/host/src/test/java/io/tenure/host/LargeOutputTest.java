package io.tenure.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.host.lease.IdleRelease;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Turns;
import io.tenure.wire.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeOutputTest {
  private static final int LARGE_OBJECTS = 100;
  private static final long BYSTANDER = -1;
  private static final ByteString LARGE_POST =
      ByteString.copyFromUtf8("{\"text\":\"" + "x".repeat(1_000_000) + "\"}");

  private final ManualLoop loop = new ManualLoop();
  private final List<Long> answered = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          Turns.unwatchedOn(loop),
          IdleRelease.after(Duration.ofHours(1)),
          1L << 30,
          reply -> answered.add(reply.getId()));

  @Test
  void manyObjectsAreAboutToWriteMuch_onlyAWindowOfThemRunsAndASmallWriteOvertakesTheRest() {
    host.take(call("counter/other", "get").build());
    for (int i = 0; i < LARGE_OBJECTS; i++) {
      host.take(call("chat/" + i, "").build());
    }
    loop.runFor(500);
    answered.clear();

    for (int i = 0; i < LARGE_OBJECTS; i++) {
      host.take(call("chat/" + i, "post").setId(i).setArguments(LARGE_POST).build());
    }
    loop.runFor(1);
    assertThat(host.meters.counter("tenure.host.commits").count()).isBetween(1.0, 10.0);

    ByteString one = ByteString.copyFromUtf8("{\"by\":1}");
    host.take(call("counter/other", "add").setId(BYSTANDER).setArguments(one).build());
    loop.runFor(2000);
    assertThat(answered).hasSize(LARGE_OBJECTS + 1);
    assertThat(answered.indexOf(BYSTANDER)).isLessThan(20);
  }

  @Test
  void anObjectHasKeptLargeResults_fewOfItsKeysAreLookedUpAtOnce() {
    host.lease.setHasOpaqueKeys(true).setLargestResultBytes(15_000_000);

    callUnderManyKeys();

    assertThat(host.keysLookedUp).contains("key-0").hasSizeLessThan(5);
  }

  @Test
  void anObjectHasKeptOnlyModestResults_itsKeysAreAllLookedUpAtOnce() {
    host.lease.setHasOpaqueKeys(true).setLargestResultBytes(2000);

    callUnderManyKeys();

    assertThat(host.keysLookedUp).hasSize(1000);
  }

  private void callUnderManyKeys() {
    for (int i = 0; i < 1000; i++) {
      host.take(call("counter/x", "get").setKey("key-" + i).build());
    }
    loop.runFor(500);
  }

  private static Call.Builder call(String object, String method) {
    return Call.newBuilder().setObject(object).setMethod(method).setShard(StubbedHost.SHARD);
  }
}
