package io.tenure.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.bench.check.WrongAnswer;
import io.tenure.bench.drive.Credentials;
import io.tenure.bench.drive.Processes;
import io.tenure.bench.report.Report;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * A generator that needs more descriptors than one process may have, as several processes. They go
 * through the phases in step: a child says that it has ended one with a line on its standard
 * output, and begins the next on a line from its parent.
 */
final class Children implements Generator {
  private static final String SET_UP = "set up";
  private static final String WAKE = "wake";
  private static final String DONE = "done";

  private final List<Process> processes = new ArrayList<>();
  private final List<Path> reports = new ArrayList<>();

  Children(int count, Path root, List<String> arguments) throws IOException {
    for (int number = 1; number <= count; number++) {
      Path report = Files.createTempFile("tenure-bench", ".json");
      reports.add(report);
      List<String> command = new ArrayList<>(Processes.command(Main.class, root));
      command.addAll(arguments);
      command.add("--child=" + new Part(number, count));
      command.add("--child-report=" + report);
      Process process =
          Credentials.current()
              .passTo(new ProcessBuilder(command))
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      processes.add(process);
      Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
    }
  }

  /** The child's side. */
  static void obey(Generator generator, Path report) throws IOException, InterruptedException {
    BufferedReader parent = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = parent.readLine(); line != null; line = parent.readLine()) {
      String[] words = line.split(" ", -1);
      switch (line) {
        case SET_UP -> generator.setUp();
        case WAKE -> generator.wake();
        default ->
            generator.measure(Instant.parse(words[0]), Double.parseDouble(words[1])).write(report);
      }
      System.out.println(DONE);
    }
  }

  @Override
  public void setUp() throws IOException {
    order(SET_UP);
  }

  @Override
  public void wake() throws IOException {
    order(WAKE);
  }

  @Override
  public Report measure(Instant start, double rate) throws IOException {
    order(start + " " + rate);
    return Report.readAll(reports);
  }

  private void order(String line) throws IOException {
    for (Process process : processes) {
      process.outputWriter(UTF_8).append(line).append('\n').flush();
    }
    for (Process process : processes) {
      // The JVM's own warnings and logs come this way too.
      if (process.inputReader(UTF_8).lines().noneMatch(DONE::equals)) {
        throw process.onExit().join().exitValue() == Main.WRONG_ANSWER
            ? new WrongAnswer("a child generator got a wrong answer")
            : new IllegalStateException("a child generator failed");
      }
    }
  }

  @Override
  public void close() throws IOException {
    processes.forEach(Process::destroy);
    processes.forEach(process -> process.onExit().join());
    for (Path report : reports) {
      Files.deleteIfExists(report);
    }
  }
}
