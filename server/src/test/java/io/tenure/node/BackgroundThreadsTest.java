package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(
    value = OS.LINUX,
    architectures = {"amd64", "aarch64"})
class BackgroundThreadsTest {
  @Test
  void aTablesWriter_givesWay_andALoopDoesNot() throws Exception {
    try (ExecutorService writer = threadNamed("table-writer-7");
        ExecutorService loop = threadNamed("host-0) (ZWorker")) {
      int usualPolicy = policyOf(loop);
      assertThat(policyOf(writer)).isEqualTo(usualPolicy);

      new BackgroundThreads().classifyNewThreads();

      assertThat(policyOf(writer)).isEqualTo(BackgroundThreads.SCHED_BATCH);
      assertThat(policyOf(loop)).isEqualTo(usualPolicy);
    }
  }

  private static ExecutorService threadNamed(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }

  private static int policyOf(ExecutorService thread) throws Exception {
    String stat = thread.submit(() -> Files.readString(Path.of("/proc/thread-self/stat"))).get();
    return BackgroundThreads.field(stat, BackgroundThreads.POLICY_FIELD);
  }
}
