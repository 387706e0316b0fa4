package io.tenure.host.lease;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.host.StubbedHost;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Turns;
import io.tenure.wire.Call;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdleReleaseTest {
  private final ManualLoop loop = new ManualLoop();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          Turns.unwatchedOn(loop),
          new IdleRelease(ofMinutes(1), ofMinutes(5)),
          1L << 30,
          _ -> {});

  @Test
  void objectsCalledInOneBurst_allGoSoonAfterTheShorterTime() {
    IntStream.range(0, 10_000).forEach(i -> call("counter/" + i / 2));
    assertThat(heldAfter(ofSeconds(59))).isEqualTo(5_000);
    assertThat(heldAfter(ofSeconds(10))).isZero();
  }

  @Test
  void objectThatCameBackAfterAPause_isKeptForEightSuchPauses() {
    call("counter/a");
    loop.runFor(ofSeconds(20).toMillis());
    call("counter/a");
    assertThat(heldAfter(ofSeconds(159))).isOne();
    assertThat(heldAfter(ofSeconds(10))).isZero();
  }

  @Test
  void objectClaimedSoonAfterItsLastWrite_isKeptUntilTheLongerTime() {
    loop.runFor(ofMinutes(10).toMillis());
    host.lease.setNewestKeyMillis(loop.wallMillis() - ofSeconds(90).toMillis());
    call("counter/a");
    assertThat(heldAfter(ofSeconds(299))).isOne();
    assertThat(heldAfter(ofSeconds(10))).isZero();
  }

  @Test
  void objectThatWasLongDormant_goesAfterTheShorterTime() {
    loop.runFor(ofMinutes(10).toMillis());
    host.lease.setNewestKeyMillis(loop.wallMillis() - ofMinutes(6).toMillis());
    call("counter/a");
    assertThat(heldAfter(ofSeconds(59))).isOne();
    assertThat(heldAfter(ofSeconds(10))).isZero();
  }

  private void call(String object) {
    host.take(
        Call.newBuilder().setObject(object).setShard(StubbedHost.SHARD).setMethod("get").build());
  }

  private int heldAfter(Duration time) {
    loop.runFor(time.toMillis());
    return (int) host.meters.get("tenure.host.activations").gauge().value();
  }
}
