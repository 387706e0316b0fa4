package io.tenure.system.typescript;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.NodeJs;
import io.tenure.testkit.Program;
import java.util.List;

/** Builds the repository's own TypeScript projects. */
final class TypeScriptProjects {
  static final String ZOO = "typescript/test/zoo";

  private TypeScriptProjects() {}

  /** Returns the path of the bundle. This also installs and builds tenure-objects. */
  static String build(String project, String logFolder) {
    NodeJs.requireTool("Node with npm", "command -v npm");
    try (Program build =
        Program.start(
            Clusters.emptyFolder(logFolder).resolve("build.log"),
            List.of("typescript/build-project", project))) {
      assertThat(build.awaitExit()).as(build::output).isZero();
    }
    return project + "/dist/objects.zip";
  }
}
