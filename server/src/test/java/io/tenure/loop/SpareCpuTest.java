package io.tenure.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SpareCpuTest {
  @Test
  void onlyTheAllowedCoresCount_andAWaitForTheDiskIsIdle() {
    var usage = new CoreUsage(List.of("Name:\tjava", "Cpus_allowed_list:\t0,2-3"));
    List<String> stat =
        List.of(
            "cpu  140 0 25 200 25 0 0 10 0 0",
            "cpu0 40 0 0 50 0 0 0 10 0 0",
            "cpu1 100 0 0 0 0 0 0 0 0 0",
            "cpu2 0 0 25 50 25 0 0 0 0 0",
            "cpu3 0 0 0 100 0 0 0 0 0 0",
            "ctxt 12345");

    assertThat(usage.takeBusyShare(stat)).isEqualTo(0.25);
    assertThat(usage.takeBusyShare(stat)).isZero();
  }

  @Test
  void thisMachinesFiles_giveAShare() {
    assertThat(CoreUsage.ofThisProcess().takeBusyShare()).isBetween(0.0, 1.0);
  }

  @Test
  void theLoadThatNotWaitingAdds_doesNotEndIt() {
    assertThat(SpareCpu.isSpare(0.25, /* wasSpare= */ false)).isTrue();
    assertThat(SpareCpu.isSpare(0.4, /* wasSpare= */ true)).isTrue();
    assertThat(SpareCpu.isSpare(0.4, /* wasSpare= */ false)).isFalse();
    assertThat(SpareCpu.isSpare(0.6, /* wasSpare= */ true)).isFalse();
  }
}
