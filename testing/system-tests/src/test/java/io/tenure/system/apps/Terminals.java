package io.tenure.system.apps;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A reader's terminals. They share a working folder and variables, as the tutorial asks. */
final class Terminals implements AutoCloseable {
  private final Path logs;
  private final List<String> setUp = new ArrayList<>(List.of("export no_proxy='*'"));
  private final List<Program> leftRunning = new ArrayList<>();
  private int commandCount;

  Terminals(Path logs) {
    this.logs = logs;
  }

  /** Takes a command, such as {@code cd}, whose effect all later commands inherit. */
  void prepare(String command) {
    setUp.add(command);
  }

  /** It must print each of the lines. If none is expected, it must succeed instead. */
  void run(String command, List<String> expected) {
    try (Program program = start(command)) {
      int status = program.awaitExit(Patience.BUILD_LIMIT);
      String story = "$ %s%n%s".formatted(command, program.output());
      if (expected.isEmpty()) {
        assertThat(status).as(story).isZero();
      }
      expected.forEach(
          line -> assertThat(program.output()).as(story).containsPattern(asLine(line)));
    }
  }

  void leaveRunning(String command) {
    leftRunning.add(start("exec " + command));
  }

  /** Waits until each line has been printed by one of the commands that were left running. */
  void await(List<String> lines) {
    for (String line : lines) {
      Patience.await(line)
          .failFast(() -> assertThat(leftRunning).as(shown()).allMatch(Program::isAlive))
          .untilAsserted(() -> assertThat(shown()).containsPattern(asLine(line)));
    }
  }

  /** What the commands that were left running have printed. */
  String shown() {
    return leftRunning.stream().map(Program::output).collect(joining());
  }

  /** An ellipsis stands for any text. */
  private static Pattern asLine(String line) {
    return Pattern.compile(
        Stream.of(line.split("…", -1)).map(Pattern::quote).collect(joining(".*", "(?m)^", "$")));
  }

  private Program start(String command) {
    String script = "set -e\n" + String.join("\n", setUp) + "\n" + command;
    return Program.start(logs.resolve(++commandCount + ".log"), List.of("bash", "-c", script));
  }

  @Override
  public void close() {
    leftRunning.forEach(Program::close);
  }
}
