package io.tenure.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A {@code ./tenure dev} that lives for one run. */
final class DevCluster implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int MOST_POLLS = 1800;

  private final Path folder;
  private final Process process;
  private boolean keepFolder = true;

  DevCluster(Path root, String options, String cores) throws IOException {
    // The system's temporary folder may be in memory, where fsync is free.
    folder = Files.createTempDirectory(Files.createDirectories(root.resolve("target")), "bench-");
    List<String> command = new ArrayList<>();
    if (cores != null) {
      command.addAll(List.of("taskset", "--cpu-list", cores));
    }
    command.addAll(List.of(root.resolve("tenure").toString(), "dev", "--data"));
    command.add(folder.resolve("data").toString());
    // The spare connections that set-up opens must still be there when a fault comes.
    command.add("--node-option=--idle-timeout=1h");
    // Unless it is told otherwise, dev leaves out what a node does to be quick from the start.
    command.add("--jvm-option=-Dtenure.heapReserveMib=512");
    Stream.of(options.split("\\s+", -1)).filter(word -> !word.isEmpty()).forEach(command::add);
    var builder = new ProcessBuilder(command);
    // A release that has no warm-up ignores the variable, and would refuse a flag.
    builder.environment().putIfAbsent("TENURE_WARM_UP", "true");
    // As with a node's defaults. Give dev --archive to measure its cost.
    builder.environment().putIfAbsent("TENURE_ARCHIVE", "none");
    process = builder.redirectErrorStream(true).redirectOutput(log().toFile()).start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
  }

  /** Returns its cluster.json, once it serves. */
  Path awaitReady() throws IOException, InterruptedException {
    Path description = folder.resolve("data/cluster.json");
    for (int polls = 0; !Files.exists(description); polls++) {
      if (process.waitFor(POLL) || polls == MOST_POLLS) {
        throw new IllegalStateException("./tenure dev did not start:\n" + Files.readString(log()));
      }
    }
    return description;
  }

  /** Without this its logs and data are left behind, for finding out what went wrong. */
  void discardFolderOnClose() {
    keepFolder = false;
  }

  private Path log() {
    return folder.resolve("dev.log");
  }

  @Override
  public void close() throws IOException {
    process.destroy();
    process.onExit().join();
    if (keepFolder) {
      System.err.println("bench: the cluster's logs and data are in " + folder);
      return;
    }
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
