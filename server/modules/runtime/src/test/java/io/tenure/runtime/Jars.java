package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;

/** Builds jars with the JDK's tools, as an author would. */
public final class Jars {
  private static final String IMPORTS =
      "import io.tenure.api.*; import java.util.*; import java.util.concurrent.*;\n";

  private Jars() {}

  /** Compiles the text as the members of a class, so that one text can hold several types. */
  public static Path compile(Path folder, String outerClass, String members, String... javacOptions)
      throws IOException {
    return pack(classes(folder, outerClass, members, javacOptions), folder);
  }

  static Path classes(Path folder, String outerClass, String members, String... javacOptions)
      throws IOException {
    Path work = Files.createTempDirectory(folder, "build");
    Path source = work.resolve(outerClass + ".java");
    Files.writeString(source, IMPORTS + "public class " + outerClass + " {\n" + members + "}");
    var arguments = new ArrayList<>(List.of(javacOptions));
    Path classes = work.resolve("classes");
    arguments.addAll(List.of("-proc:none", "-d", classes.toString(), source.toString()));
    arguments.addAll(List.of("-cp", System.getProperty("java.class.path")));
    runTool("javac", arguments.toArray(String[]::new));
    return classes;
  }

  static Path pack(Path classes, Path folder) throws IOException {
    Path jar = Files.createTempDirectory(folder, "jar").resolve("app.jar");
    runTool("jar", "--create", "--file", jar.toString(), "-C", classes.toString(), ".");
    return jar;
  }

  private static void runTool(String tool, String... arguments) {
    var output = new StringWriter();
    var writer = new PrintWriter(output);
    int status = ToolProvider.findFirst(tool).orElseThrow().run(writer, writer, arguments);
    assertThat(status).as("%s said: %s", tool, output).isZero();
  }
}
