package io.tenure.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.ManualLoop;
import io.tenure.wire.Call;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MemoryTest {
  private static final int BUDGET_BYTES = 100 * Activation.OVERHEAD_BYTES;

  private final ManualLoop loop = new ManualLoop();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          (_, code, finished, _) -> loop.execute(() -> finished.accept(code.get())),
          IdleRelease.after(Duration.ofHours(1)),
          BUDGET_BYTES,
          _ -> {});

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

  private void call(String object) {
    host.take(
        Call.newBuilder().setObject(object).setShard(StubbedHost.SHARD).setMethod("get").build());
  }
}
