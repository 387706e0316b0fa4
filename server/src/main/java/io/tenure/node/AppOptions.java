package io.tenure.node;

import io.tenure.runtime.Environment;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** Which application a host runs, and how that is configured. */
final class AppOptions {
  @Option(names = "--app", paramLabel = "JAR", description = "Host: a jar of object types.")
  List<Path> jars = List.of();

  @Option(
      names = "--config",
      paramLabel = "NAME=VALUE",
      description = "Host: a value that objects can read. It overrides one from a file.")
  Map<String, String> config = new LinkedHashMap<>();

  @Option(
      names = "--config-file",
      paramLabel = "PATH",
      description =
          "Host: a file of NAME=VALUE lines, or a folder with a file for each value. Secrets belong"
              + " here, because anybody on the machine can read a command line.")
  List<Path> configFiles = List.of();

  // Takes up a new jar without a restart, so sockets stay open. Off because each change of a file
  // releases all of the host's objects. Set it in development, as dev --app does. The gain was not
  // measured. See journal/first-five-minutes.md.
  @Option(
      names = "--reload",
      description =
          "Host: load the jars and configuration again when they change. For development.")
  boolean reloads;

  // Lets ./tenure deploy replace the code without a restart. Off because whoever has such a key can
  // run
  // any code on this host. Set it on every host of a cluster that you deploy to. See
  // journal/deploys.md.
  @Option(
      names = "--accept-deploys",
      paramLabel = "FILE",
      description =
          "Host: run the code that ./tenure deploy has signed for one of the public keys in this file.")
  Path deployKeysFile;

  // Saves making a key. Off because whoever reaches an edge's admin paths can then run any code on
  // this host. Set it only in development, as dev does. See journal/deploys.md.
  @Option(
      names = "--accept-unsigned-deploys",
      description = "Host: run any code that ./tenure deploy sends. For development.")
  boolean acceptsUnsignedDeploys;

  boolean acceptsDeploys() {
    return deployKeysFile != null || acceptsUnsignedDeploys;
  }

  Environment readEnvironment() {
    var values = new HashMap<String, String>();
    configFiles.forEach(path -> values.putAll(ConfigFiles.read(path)));
    values.putAll(config);
    return Environment.of(values);
  }
}
