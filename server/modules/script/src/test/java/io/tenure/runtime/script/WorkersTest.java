package io.tenure.runtime.script;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.loop.CpuLoad;
import io.tenure.runtime.OwnJvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class WorkersTest {
  /** Stands in for Node. Only its first two processes become ready. */
  private static final String PROGRAM =
      """
      #!/bin/sh
      { rmdir "$0.1" || rmdir "$0.2"; } 2>/dev/null || exit
      printf '\\0\\0\\0\\15\\0\\0\\0\\11\\0\\0\\0\\5ready' >&4
      exec cat <&3 >/dev/null
      """;

  /** It is still starting when a turn has waited for as long as it may. */
  private static final String SLOW_PROGRAM =
      """
      #!/bin/sh
      echo >>"$0.starts"
      exec sleep 5
      """;

  static final class Stopping {
    private Stopping() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      Process process = new ProcessBuilder("sleep", "20").start();
      var worker = new Worker(process);
      OwnJvm.withoutDescriptors(worker::stop);
      process.waitFor();
      System.out.println("its death: " + worker.death());
    }
  }

  @Test
  void noDescriptorIsFree_aWorkerCanStillBeKilled(@TempDir Path folder) throws IOException {
    assertThat(OwnJvm.outputOf(Stopping.class, folder)).contains("its death: KILLED");
  }

  @ParameterizedTest
  @CsvSource({"FULL, 1", "MODERATE, 7"})
  void sixTurnsWaitForAProcess_onFullCoresOnlyOneStartsAtATime(
      CpuLoad load, int starts, @TempDir Path folder) throws Exception {
    Path program = Files.writeString(folder.resolve("node"), SLOW_PROGRAM);
    assertThat(program.toFile().setExecutable(true)).isTrue();
    var workers = new Workers(new NodeProgram(program.toString(), ByteString.EMPTY), () -> load);

    try (var turns = Executors.newFixedThreadPool(6)) {
      for (int i = 0; i < 6; i++) {
        turns.execute(() -> workers.take("tally.add", null));
      }
    }

    assertThat(Files.readAllLines(folder.resolve("node.starts"))).hasSize(starts);
  }

  @Test
  void keptInstanceHasASlowTurn_itsProcessStays_andNoOtherTurnGetsThat(@TempDir Path folder)
      throws IOException {
    Path program = Files.writeString(folder.resolve("node"), PROGRAM);
    assertThat(program.toFile().setExecutable(true)).isTrue();
    Files.createDirectory(folder.resolve("node.1"));
    var workers = new Workers(new NodeProgram(program.toString(), ByteString.EMPTY));
    workers.startFirst();
    Keepers.Keeper keeper = new Keepers(workers).assign();

    assertThat(keeper.take()).isTrue();
    keeper.worker.lowerPriority(Worker.LOWEST_PRIORITY);
    keeper.giveBack();

    assertThat(keeper.worker.isUsable()).isTrue();
    assertThat(workers.take("tally.add", null)).isNull();
    keeper.worker.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowTurnHasSpentItsProcess_itsMethodLeavesTheLastOneToOthers_unlessItOnlyLedABatch(
      boolean isBatch, @TempDir Path folder) throws IOException {
    Path program = Files.writeString(folder.resolve("node"), PROGRAM);
    assertThat(program.toFile().setExecutable(true)).isTrue();
    Files.createDirectory(folder.resolve("node.1"));
    Files.createDirectory(folder.resolve("node.2"));
    var workers = new Workers(new NodeProgram(program.toString(), ByteString.EMPTY));
    workers.startFirst();
    Worker slow = workers.take("report.render", null);
    Worker spare = null;
    while (spare == null) {
      spare = workers.take("tally.add", null);
    }
    workers.giveBack("tally.add", spare);
    while (!slow.isSlow()) {
      var _ = slow.cpuNanos();
    }
    slow.lowerPriority(Worker.LOWEST_PRIORITY);

    if (isBatch) {
      workers.giveBackFromBatch("report.render", slow);
      assertThat(workers.take("report.render", null)).isSameAs(spare);
      workers.giveBack("report.render", spare);
    } else {
      workers.giveBack("report.render", slow);
      assertThat(workers.take("report.render", null)).isNull();
    }
    assertThat(workers.take("tally.add", null)).isSameAs(spare);

    workers.giveBack("tally.add", spare);
    workers.retire();
  }
}
