package io.tenure.testkit;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Makes a variant of the server: copies of some of its sources are edited, and compiled into a
 * folder that a test puts first on the class path.
 *
 * @param edits each is three strings: a file, text that occurs once in it, and what replaces that
 */
public record SourceEdits(String name, List<String> edits) {
  private static final String SOURCES = "src/main/java/io/tenure";

  /** Compiles the changed files against the server's class path, into a new folder in scratch. */
  public Path compile(Path repository, String classPath, Path scratch) {
    try {
      Path folder = Files.createDirectories(scratch.resolve(name));
      Set<String> sources = new LinkedHashSet<>();
      for (int i = 0; i < edits.size(); i += 3) {
        Path original = find(repository.resolve("server"), edits.get(i));
        Path copy = folder.resolve(original.getFileName());
        String source = Files.readString(sources.add(copy.toString()) ? original : copy);
        if (source.split(Pattern.quote(edits.get(i + 1)), -1).length != 2) {
          throw new IllegalStateException(name + " no longer fits " + original);
        }
        Files.writeString(copy, source.replace(edits.get(i + 1), edits.get(i + 2)));
      }
      javac(
          Stream.concat(
              Stream.of("-proc:none", "-cp", classPath, "-d", folder.toString()),
              sources.stream()));
      return folder;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path find(Path server, String file) throws IOException {
    try (Stream<Path> modules = Files.list(server.resolve("modules"))) {
      return Stream.concat(Stream.of(server), modules)
          .map(module -> module.resolve(SOURCES).resolve(file))
          .filter(Files::exists)
          .findFirst()
          .orElseThrow(() -> new IllegalStateException(name + " finds no module with " + file));
    }
  }

  private void javac(Stream<String> arguments) {
    var complaints = new ByteArrayOutputStream();
    String[] all = arguments.toArray(String[]::new);
    if (ToolProvider.getSystemJavaCompiler().run(null, complaints, complaints, all) != 0) {
      throw new IllegalStateException(name + ": " + complaints.toString(Charset.defaultCharset()));
    }
  }
}
