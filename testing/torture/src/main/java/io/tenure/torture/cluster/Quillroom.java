package io.tenure.torture.cluster;

import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The language in which a cluster runs Quillroom's four types. */
public enum Quillroom {
  JAVA,
  TYPESCRIPT;

  private static final String PROJECT = "examples/quillroom/typescript";

  /** Returns the path of the code in the repository, having built it if Maven does not. */
  String prepare(Path logs) throws IOException {
    if (this == JAVA) {
      return "examples/quillroom/target/quillroom.jar";
    }
    try (Program build =
        Program.start(logs.resolve("build.log"), List.of("typescript/build-project", PROJECT))) {
      if (build.awaitExit() != 0) {
        throw new IOException(build.output());
      }
    }
    return PROJECT + "/dist/objects.zip";
  }
}
