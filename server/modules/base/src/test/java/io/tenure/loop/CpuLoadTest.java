package io.tenure.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CpuLoadTest {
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
    assertThat(CpuLoad.MODERATE.after(0.25)).isEqualTo(CpuLoad.LIGHT);
    assertThat(CpuLoad.LIGHT.after(0.4)).isEqualTo(CpuLoad.LIGHT);
    assertThat(CpuLoad.MODERATE.after(0.4)).isEqualTo(CpuLoad.MODERATE);
    assertThat(CpuLoad.LIGHT.after(0.6)).isEqualTo(CpuLoad.MODERATE);
  }

  @Test
  void theLoadThatWaitingSaves_doesNotEndItEither() {
    assertThat(CpuLoad.LIGHT.after(0.95)).isEqualTo(CpuLoad.FULL);
    assertThat(CpuLoad.FULL.after(0.85)).isEqualTo(CpuLoad.FULL);
    assertThat(CpuLoad.MODERATE.after(0.85)).isEqualTo(CpuLoad.MODERATE);
  }
}
