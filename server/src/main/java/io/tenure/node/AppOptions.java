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

  Environment readEnvironment() {
    var values = new HashMap<String, String>();
    configFiles.forEach(path -> values.putAll(ConfigFiles.read(path)));
    values.putAll(config);
    return Environment.of(values);
  }
}
