package io.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Runs the tests' JavaScript. Without the tools for that, a test is skipped, or fails in CI. */
public final class NodeJs {
  private static final String IS_RECENT =
      "command -v npm && node -e 'process.exit(parseInt(process.versions.node) >= 20 ? 0 : 1)'";
  private static final Set<String> PREPARED = new HashSet<>();

  private NodeJs() {}

  /** Installs and builds the npm package in this folder of the repository, once for all tests. */
  public static synchronized Path prepare(String folder) {
    requireTool("Node 20 or later, with npm", IS_RECENT);
    if (!PREPARED.contains(folder)) {
      npm(folder, "ci", "--prefer-offline", "--ignore-scripts");
      npm(folder, "run", "--if-present", "build");
      PREPARED.add(folder);
    }
    return Program.repository().resolve(folder);
  }

  /**
   * Runs npm in this folder of the repository, demands that it succeeds, and returns its output.
   */
  public static String npm(String folder, String... arguments) {
    var command = new ArrayList<>(List.of("sh", "-c", "cd \"$0\" && exec npm \"$@\"", folder));
    command.addAll(List.of(arguments));
    try (Program npm = Program.start(newLog(), command)) {
      int status = npm.awaitExit(Patience.BUILD_LIMIT);
      assertThat(status).as("npm %s:%n%s", List.of(arguments), npm.output()).isZero();
      return npm.output();
    }
  }

  /** Skips the test unless this shell command succeeds. */
  public static void requireTool(String tool, String check) {
    try (Program shell = Program.start(newLog(), List.of("sh", "-c", check))) {
      if (shell.awaitExit() != 0) {
        // CI=true turns the skip into a failure, so that no test is left out unnoticed. Off so that
        // a developer need not have every tool. Set it in CI. Not measured, and no journal entry
        // treats it.
        assertThat(System.getenv("CI")).as("%s is missing", tool).isNotEqualTo("true");
        System.err.println("SKIPPED: a test needs " + tool);
        abort("needs " + tool);
      }
    }
  }

  private static Path newLog() {
    try {
      Path logs =
          Files.createDirectories(Program.repository().resolve("testing/system-tests/target/npm"));
      return Files.createTempFile(logs, "", ".log");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
