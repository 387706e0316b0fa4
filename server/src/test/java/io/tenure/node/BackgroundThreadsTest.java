package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.TimeSlice;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@EnabledOnOs(
    value = OS.LINUX,
    architectures = {"amd64", "aarch64"})
@Execution(ExecutionMode.SAME_THREAD)
class BackgroundThreadsTest {
  private static final int SMALL = BackgroundThreads.MOST_CORES_OF_SMALL_NODE;
  private static final int LARGE = SMALL + 1;

  @Test
  void aTablesWriter_givesWay_andALoopDoesNot() throws Exception {
    try (ExecutorService writer = threadNamed("table-writer-7");
        ExecutorService loop = threadNamed("host-0) (ZWorker")) {
      int usualPolicy = policyOf(loop);
      assertThat(policyOf(writer)).isEqualTo(usualPolicy);

      new BackgroundThreads(LARGE).classifyNewThreads();

      assertThat(policyOf(writer)).isEqualTo(TimeSlice.SCHED_BATCH);
      assertThat(policyOf(loop)).isEqualTo(usualPolicy);
    }
  }

  /** Writes wait for it once a table has too many runs. */
  @Test
  void aTablesMerger_givesWay_andKeepsItsShare() throws Exception {
    try (ExecutorService merger = threadNamed("table-merger-7")) {
      int usual = fieldOf(merger, BackgroundThreads.NICENESS_FIELD);

      new BackgroundThreads(SMALL).classify(idOf(merger));

      assertThat(policyOf(merger)).isEqualTo(TimeSlice.SCHED_BATCH);
      assertThat(fieldOf(merger, BackgroundThreads.NICENESS_FIELD)).isEqualTo(usual);
    }
  }

  @Test
  void aLargeNodesCompilers_keepTheirShare() throws Exception {
    try (ExecutorService optimiser = threadNamed("C2 CompilerThread9");
        ExecutorService quick = threadNamed("C1 CompilerThread9")) {
      int usual = fieldOf(optimiser, BackgroundThreads.NICENESS_FIELD);
      assertThat(fieldOf(quick, BackgroundThreads.NICENESS_FIELD)).isEqualTo(usual);

      new BackgroundThreads(LARGE).classifyNewThreads();

      assertThat(fieldOf(optimiser, BackgroundThreads.NICENESS_FIELD)).isEqualTo(usual);
      assertThat(fieldOf(quick, BackgroundThreads.NICENESS_FIELD)).isEqualTo(usual);
    }
  }

  @Test
  void aSmallNodesOptimiser_getsASmallerShare_andItsQuickCompilerDoesNot() throws Exception {
    try (ExecutorService optimiser = threadNamed("C2 CompilerThread9");
        ExecutorService quick = threadNamed("C1 CompilerThread9")) {
      int usual = fieldOf(optimiser, BackgroundThreads.NICENESS_FIELD);
      assertThat(fieldOf(quick, BackgroundThreads.NICENESS_FIELD)).isEqualTo(usual);

      // The other threads are left alone, since this JVM's own optimiser would stay slow for good.
      new BackgroundThreads(SMALL).classify(idOf(optimiser));
      new BackgroundThreads(SMALL).classify(idOf(quick));

      assertThat(fieldOf(optimiser, BackgroundThreads.NICENESS_FIELD))
          .isEqualTo(Math.min(usual + 10, 19));
      assertThat(fieldOf(quick, BackgroundThreads.NICENESS_FIELD)).isEqualTo(usual);
    }
  }

  private static String idOf(ExecutorService thread) throws Exception {
    Path link = Path.of("/proc/thread-self");
    return thread.submit(() -> Files.readSymbolicLink(link)).get().getFileName().toString();
  }

  private static ExecutorService threadNamed(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }

  private static int policyOf(ExecutorService thread) throws Exception {
    return fieldOf(thread, BackgroundThreads.POLICY_FIELD);
  }

  private static int fieldOf(ExecutorService thread, int field) throws Exception {
    String stat = thread.submit(() -> Files.readString(Path.of("/proc/thread-self/stat"))).get();
    return BackgroundThreads.field(stat, field);
  }
}
