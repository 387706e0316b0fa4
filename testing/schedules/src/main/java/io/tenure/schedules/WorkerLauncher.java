package io.tenure.schedules;

import io.tenure.kv.Folders;
import io.tenure.schedules.fault.Rules;
import io.tenure.schedules.patch.PatchedClasses;
import io.tenure.schedules.patch.PlantedBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Plays each schedule in a JVM of its own, so that a seed does the same alone as among others. Any
 * thread may use it.
 */
final class WorkerLauncher implements AutoCloseable {
  /** Only a hang takes so long. Every limit that a check applies is in simulated time. */
  private static final Duration PATIENCE = Duration.ofMinutes(20);

  private static final Path MEMORY_DISK = Path.of("/dev/shm");
  private static final long LEAST_MEMORY_DISK_BYTES = 4L << 30;

  private static final List<String> JVM_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
          // A schedule is over before the optimizing compiler has paid for itself.
          "-XX:TieredStopAtLevel=1",
          "-XX:ReservedCodeCacheSize=128m",
          "-XX:+UseSerialGC",
          "-Xmn192m",
          "-Xmx3g",
          "-XX:-UsePerfData",
          // Nodes leave the size of the heap alone if it has been chosen for them.
          "-XX:SoftMaxHeapSize=3g",
          // These keep a run from depending on the machine, or on the JVM's own threads.
          "-XX:ActiveProcessorCount=2",
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:hashCode=3",
          "-XX:-UseDynamicNumberOfCompilerThreads",
          "-Djdk.trackAllThreads=false",
          "-Dio.netty.transport.noNative=true",
          "-Dio.netty.allocator.type=pooled",
          "-Dio.netty.leakDetection.level=disabled",
          "-Dio.netty.machineId=02:00:00:00:00:01",
          "-Dio.netty.processId=1",
          "-Dorg.slf4j.simpleLogger.showDateTime=false",
          "-Dorg.slf4j.simpleLogger.showThreadName=false",
          "-Dorg.slf4j.simpleLogger.log.io.netty.bootstrap=error");

  private final Path scratch;
  private final Path traces;
  private final List<String> command = new ArrayList<>();

  /**
   * @param traces the folder for each seed's trace
   * @param jvmOptions more options for the workers, such as log levels
   */
  WorkerLauncher(Path traces, List<String> jvmOptions, List<PlantedBug> bugs) throws IOException {
    this.traces = Files.createDirectories(traces);
    this.scratch = makeScratchFolder();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    command.addAll(jvmOptions);
    command.addAll(
        new PatchedClasses(scratch.resolve("classes"), bugs)
            .jvmOptions(System.getProperty("java.class.path")));
    command.add(Worker.class.getName());
  }

  Path traceOf(long seed) {
    return traces.resolve("seed-" + seed + ".txt");
  }

  Outcome play(long seed, Rules rules) throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(scratch, "seed-");
    List<String> line = new ArrayList<>(command);
    line.addAll(List.of(Long.toString(seed), folder.toString()));
    line.addAll(rules.toArguments());
    Process worker =
        new ProcessBuilder(line)
            .redirectErrorStream(true)
            .redirectOutput(traceOf(seed).toFile())
            .start();
    try {
      if (!worker.waitFor(PATIENCE)) {
        return Outcome.harnessFailed(seed, "its JVM hung");
      }
      return worker.exitValue() == 0
          ? Outcome.readFrom(folder.resolve(Worker.OUTCOME_FILE))
          : Outcome.harnessFailed(seed, "its JVM exited with code " + worker.exitValue());
    } finally {
      worker.destroyForcibly().waitFor();
      Folders.delete(folder);
    }
  }

  @Override
  public void close() throws IOException {
    Folders.delete(scratch);
  }

  /** RocksDB's syncs are real, and cost nothing in memory. */
  private static Path makeScratchFolder() throws IOException {
    boolean hasMemoryDisk =
        Files.isWritable(MEMORY_DISK)
            && Files.getFileStore(MEMORY_DISK).getUsableSpace() > LEAST_MEMORY_DISK_BYTES;
    return hasMemoryDisk
        ? Files.createTempDirectory(MEMORY_DISK, "tenure-schedules-")
        : Files.createTempDirectory("tenure-schedules-");
  }
}
