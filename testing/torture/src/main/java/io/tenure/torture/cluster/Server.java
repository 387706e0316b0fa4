package io.tenure.torture.cluster;

import io.tenure.testkit.PlantedBug;
import io.tenure.testkit.Program;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The code that nodes run: the server as it was built, or that with a bug planted in it. */
public record Server(String classPath) {
  private static final String JAR = "server/target/tenure-server.jar";

  public static final Server AS_BUILT = new Server(JAR);

  /** Compiles the bug into this folder, whose classes then hide the jar's. */
  public static Server with(PlantedBug bug, Path folder) {
    Path repository = Program.repository();
    Path classes = bug.compile(repository, repository.resolve(JAR).toString(), folder);
    return new Server(classes + File.pathSeparator + JAR);
  }

  /** To be run from the repository's root, with the server's own arguments added. */
  List<String> command(String... jvmOptions) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@server/jvm.options");
    command.addAll(List.of(jvmOptions));
    command.addAll(List.of("-cp", classPath, "io.tenure.node.Main"));
    return command;
  }
}
