package io.tenure.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A command run from the repository root, with its output added to a file. It and its descendants
 * are killed when it is closed, or at the latest when this JVM exits.
 */
public final class Program implements AutoCloseable {
  private static final Set<Program> RUNNING = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> RUNNING.forEach(Program::close)));
  }

  private final Process process;
  private final Path log;
  private final int logStart;

  private Program(Process process, Path log, int logStart) {
    this.process = process;
    this.log = log;
    this.logStart = logStart;
  }

  public static Path repository() {
    String root = Objects.requireNonNull(System.getProperty("tenure.root"), "-Dtenure.root");
    return Path.of(root).toAbsolutePath().normalize();
  }

  /** Runs {@code ./tenure} with these arguments. */
  public static Program tenure(Path log, List<String> arguments) {
    var command = new ArrayList<>(List.of(repository().resolve("tenure").toString()));
    command.addAll(arguments);
    return start(log, command);
  }

  public static Program start(Path log, List<String> command) {
    var builder =
        new ProcessBuilder(command)
            .directory(repository().toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()));
    builder.environment().put("TENURE_NO_BUILD", "1");
    builder.environment().put("TENURE_WARM_UP", "false");
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    int logStart = Math.toIntExact(log.toFile().length());
    var program = new Program(Unchecked.get(builder::start), log, logStart);
    RUNNING.add(program);
    return program;
  }

  public ProcessHandle handle() {
    return process.toHandle();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Returns its exit status. */
  public int awaitExit() {
    return awaitExit(Patience.LIMIT);
  }

  public int awaitExit(Duration limit) {
    if (!Unchecked.get(() -> process.waitFor(limit))) {
      throw new AssertionError("still running, having written:\n" + output());
    }
    return process.exitValue();
  }

  public String output() {
    byte[] all = Unchecked.get(() -> Files.readAllBytes(log));
    return new String(all, logStart, all.length - logStart, UTF_8);
  }

  @Override
  public void close() {
    var family = new ArrayList<>(process.descendants().toList());
    family.add(handle());
    Signals.kill(family);
    RUNNING.remove(this);
  }
}
