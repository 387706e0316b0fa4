package io.tenure.dev;

import io.tenure.code.CodeRefused;
import io.tenure.code.local.ScriptProject;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the TypeScript projects of {@code dev --app}, at first and whenever a source changes. */
final class DevBuilds {
  private final List<Path> paths;
  private List<String> builtStamps;
  private List<String> polledStamps;

  /** Makes the first build. The paths may be jars too. */
  DevBuilds(List<Path> paths) throws CannotStart {
    this.paths = paths;
    this.builtStamps = stamps();
    this.polledStamps = builtStamps;
    try {
      ScriptProject.buildAll(paths);
    } catch (CodeRefused e) {
      throw new CannotStart(e.getMessage());
    }
  }

  /** Builds if the sources have changed, and have stayed the same since the last call. */
  void poll(PrintWriter out) {
    List<String> stamps = stamps();
    if (stamps.equals(polledStamps) && !stamps.equals(builtStamps)) {
      builtStamps = stamps;
      try {
        ScriptProject.buildAll(paths);
      } catch (CodeRefused e) {
        out.println("WARN The earlier version keeps running, because " + e.getMessage());
      }
    }
    polledStamps = stamps;
  }

  private List<String> stamps() {
    List<String> stamps = new ArrayList<>();
    for (Path path : paths) {
      try {
        stamps.addAll(ScriptProject.isOne(path) ? ScriptProject.sourceStamps(path) : List.of());
      } catch (IOException e) {
        stamps.add(e.toString());
      }
    }
    return stamps;
  }
}
