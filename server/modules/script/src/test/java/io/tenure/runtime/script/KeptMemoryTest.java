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
    Process larger = withBuffer(64);
    Process smaller = withBuffer(40);
    try {
      var staying = new Worker(smaller);
      memory.watch(new Worker(larger));
      memory.watch(staying);
      feed(smaller, 40);
      feed(larger, 64);

      larger.waitFor();

      assertThat(staying.isUsable()).isTrue();
    } finally {
      larger.destroyForcibly();
      smaller.destroyForcibly();
    }
  }

  @Test
  void aProcessIsLargeWhileIdle_onlyOneThatHasGrownIsEnded() throws Exception {
    var memory = new KeptMemory(20 << 20);
    Process idle = withBuffer(40);
    Process growing = withBuffer(64);
    try {
      feed(idle, 40);
      assertThat(idle.getInputStream().read()).isZero();
      var staying = new Worker(idle);
      memory.watch(staying);
      memory.watch(new Worker(growing));
      feed(growing, 64);

      growing.waitFor();

      assertThat(staying.isUsable()).isTrue();
    } finally {
      idle.destroyForcibly();
      growing.destroyForcibly();
    }
  }

  /** It grows by what it reads. With a full buffer it writes, and then waits for a reader. */
  private static Process withBuffer(int mib) throws IOException {
    return new ProcessBuilder("dd", "bs=" + mib + "M", "count=1", "iflag=fullblock").start();
  }

  private static void feed(Process process, int mib) {
    try {
      process.getOutputStream().write(new byte[mib << 20]);
      process.getOutputStream().flush();
    } catch (IOException _) {
      // It may be ended before it has read all.
    }
  }
}
