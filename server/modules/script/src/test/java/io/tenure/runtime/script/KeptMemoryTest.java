package io.tenure.runtime.script;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class KeptMemoryTest {
  @Test
  void eachProcessFitsButNotBoth_onlyTheLargerIsEnded() throws Exception {
    var memory = new KeptMemory(90 << 20);
    Process larger = holding(64);
    Process smaller = holding(40);
    try {
      var staying = new Worker(smaller);
      memory.watch(new Worker(larger));
      memory.watch(staying);

      larger.waitFor();

      assertThat(staying.isUsable()).isTrue();
    } finally {
      larger.destroyForcibly();
      smaller.destroyForcibly();
    }
  }

  /** It has filled its buffer once it writes, and then waits for a reader. */
  private static Process holding(int mib) throws IOException {
    Process process =
        new ProcessBuilder("dd", "if=/dev/zero", "bs=" + mib + "M", "count=1").start();
    assertThat(process.getInputStream().read()).isZero();
    return process;
  }
}
