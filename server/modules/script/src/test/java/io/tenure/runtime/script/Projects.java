package io.tenure.runtime.script;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Assumptions;

/** Builds the TypeScript projects of tests. */
public final class Projects {
  private Projects() {}

  /** Returns the bundle. Outside CI, a machine without npm skips the test. */
  public static Path build(String folder) throws IOException, InterruptedException {
    boolean hasNpm = new ProcessBuilder("sh", "-c", "command -v npm").start().waitFor() == 0;
    Assumptions.assumeTrue(hasNpm || "true".equals(System.getenv("CI")), "needs Node with npm");
    Process build =
        new ProcessBuilder("../typescript/build-project", folder).redirectErrorStream(true).start();
    String output = build.inputReader().readAllAsString();
    assertThat(build.waitFor()).as(output).isZero();
    return Path.of(folder, "dist/objects.zip");
  }
}
