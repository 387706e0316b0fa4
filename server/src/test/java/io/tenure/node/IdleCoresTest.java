package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleCoresTest {
  @TempDir Path proc;

  @Test
  void processIsHeldToTwoOfThreeCores_onlyTheirIdleTimeSinceTheLastSampleCounts()
      throws IOException {
    Files.createDirectory(proc.resolve("self"));
    Files.writeString(
        proc.resolve("self/status"), "Cpus_allowed:\t00000000,00000006\nCpus_allowed_list:\t1-2\n");
    var cores = new IdleCores(proc);
    Files.writeString(
        proc.resolve("stat"),
        """
        cpu  0 0 0 3000 0 0 0 0 0 0
        cpu0 0 0 0 1000 0 0 0 0 0 0
        cpu1 0 0 0 1000 0 0 0 0 0 0
        cpu2 0 0 0 1000 0 0 0 0 0 0
        """);
    assertThat(cores.samplePercent()).isEmpty();

    Files.writeString(
        proc.resolve("stat"),
        """
        cpu  110 0 0 3130 10 0 0 50 0 0
        cpu0 0 0 0 1100 0 0 0 0 0 0
        cpu1 70 0 0 1020 10 0 0 0 0 0
        cpu2 40 0 0 1010 0 0 0 50 0 0
        intr 1 2 3 4 5 6 7 8 9 10
        """);

    assertThat(cores.samplePercent()).hasValue(40);
  }

  @Test
  void thereIsNoProc_nothingIsKnown() {
    assertThat(new IdleCores(proc).samplePercent()).isEmpty();
  }
}
