package io.tenure.system.backup;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Cluster;
import io.tenure.testkit.Program;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Runs {@code ./tenure}, and gives its output.
 *
 * @param environment as arguments of {@code env}
 */
record Commands(Path folder, List<String> environment) {
  private static final AtomicInteger RUNS = new AtomicInteger();

  Program start(Object... arguments) {
    var command = new ArrayList<>(List.of("env"));
    command.addAll(environment);
    command.add(Program.repository().resolve("tenure").toString());
    Stream.of(arguments).forEach(it -> command.add(it.toString()));
    return Program.start(folder.resolve("command-" + RUNS.incrementAndGet() + ".log"), command);
  }

  String succeed(Object... arguments) {
    return run(0, arguments);
  }

  String fail(Object... arguments) {
    return run(1, arguments);
  }

  private String run(int status, Object... arguments) {
    try (Program program = start(arguments)) {
      assertThat(program.awaitExit()).as(program.output()).isEqualTo(status);
      assertThat(program.output()).doesNotContain("\tat ");
      return program.output();
    }
  }

  static String urlOf(Cluster cluster) {
    return "--url=" + cluster.edges().stream().map(it -> "" + it.url()).collect(joining(","));
  }

  static String undoIn(String output) {
    Matcher undo = Pattern.compile("To undo this, restore --at (\\S+)").matcher(output);
    assertThat(undo.find()).as(output).isTrue();
    return undo.group(1);
  }
}
