package io.tenure.dev;

import io.tenure.code.local.JarBundles;
import io.tenure.code.local.ScriptProject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The application that {@code dev} runs: the user's own if there is one, and else Quillroom. */
final class DevApp {
  @Option(
      names = "--app",
      paramLabel = "PATH",
      description =
          "Your own object types, instead of Quillroom's: a jar, or a TypeScript project's folder."
              + " Their output is shown, and they are loaded again whenever they change.")
  List<Path> jars = new ArrayList<>();

  @Option(
      names = "--config",
      paramLabel = "NAME=VALUE",
      description = "A value that objects can read.")
  List<String> config = new ArrayList<>();

  @Option(
      names = "--config-file",
      paramLabel = "PATH",
      description = "A file of NAME=VALUE lines, or a folder of files. Secrets belong here.")
  List<Path> configFiles = new ArrayList<>();

  // Lets a type change freely while it is being written. Off because its stored values may then be
  // refused or misread. See journal/recorded-shapes.md.
  @Option(
      names = "--forget",
      paramLabel = "TYPE[.FIELD]",
      description = "Load code even if it changes the shape of what this type or field has stored.")
  List<String> forgotten = new ArrayList<>();

  /** Null until the hosts' flags have been asked for. */
  private DevBuilds builds;

  DevBuilds builds() {
    return builds;
  }

  boolean isUsersOwn() {
    return !jars.isEmpty();
  }

  /** Each application has its own, or its counter would find the state of another's counter. */
  DevFolder defaultFolder(Path root) throws IOException {
    if (!isUsersOwn()) {
      return new DevFolder(root.resolve(".tenure/dev"));
    }
    return DevFolder.forApplication(distinctPaths().getFirst(), root.resolve(".tenure/apps"));
  }

  List<Path> distinctJars() {
    return distinctPaths().stream().map(ScriptProject::outputOf).distinct().toList();
  }

  private List<Path> distinctPaths() {
    return jars.stream().map(jar -> jar.toAbsolutePath().normalize()).distinct().toList();
  }

  List<String> hostFlags(Path root, DevFolder folder) throws CannotStart {
    var flags = new ArrayList<String>();
    builds = new DevBuilds(distinctPaths());
    for (Path jar : jars) {
      Preflight.checkJar(ScriptProject.outputOf(jar));
    }
    DevDeploys.copiesOf(JarBundles.withLibraries(distinctJars()), folder)
        .forEach(jar -> Collections.addAll(flags, "--app", jar.toString()));
    if (isUsersOwn()) {
      // The copies never change, so this is for the configuration.
      flags.add("--reload");
    } else {
      Path quillroom = root.resolve("examples/quillroom/target/quillroom.jar");
      Collections.addAll(flags, "--app", quillroom.toString());
    }
    config.forEach(pair -> flags.add("--config=" + pair));
    for (Path path : configFiles) {
      if (!Files.isReadable(path)) {
        throw new CannotStart("--config-file " + path + ": no such file, or it cannot be read");
      }
      Collections.addAll(flags, "--config-file", absolute(path));
    }
    return flags;
  }

  /** What to try first, once the cluster serves. */
  String advice(DevNode edge, Optional<String> page) {
    if (isUsersOwn()) {
      return """
      Call your objects with

        curl %s/v1/objects/TYPE/NAME/METHOD -d '{"argument": 1}'

      What they print appears below. %s, and it is loaded again.
      """
          .formatted(
              edge.url(),
              ScriptProject.isOne(jars.getFirst()) ? "Save a source file" : "Rebuild the jar");
    }
    return """
    %s

      curl %s/v1/objects/counter/visits/add -d '{"by": 1}'
    """
        .formatted(
            page.map("Open the whiteboard at %s or try a call:"::formatted).orElse("Try it:"),
            edge.url());
  }

  private static String absolute(Path path) {
    return path.toAbsolutePath().normalize().toString();
  }
}
