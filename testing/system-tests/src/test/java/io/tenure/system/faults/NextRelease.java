package io.tenure.system.faults;

import io.tenure.testkit.Program;
import io.tenure.testkit.SourceEdits;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Stands in for a later release: this build, with a higher version of the protocol. */
final class NextRelease {
  private static final String PREFACE = "net/Preface.java";
  private static final String JAR = "server/target/tenure-server.jar";

  private NextRelease() {}

  /** It speaks this build's version as well as the next. Returns its class path. */
  static String compatible(Path scratch) throws IOException {
    return raising(List.of("NEWEST_VERSION"), scratch);
  }

  /** It speaks only the next version. Returns its class path. */
  static String incompatible(Path scratch) throws IOException {
    return raising(List.of("NEWEST_VERSION", "OLDEST_VERSION"), scratch);
  }

  private static String raising(List<String> constants, Path scratch) throws IOException {
    Path repository = Program.repository();
    String source = Files.readString(repository.resolve(SourceEdits.SOURCES).resolve(PREFACE));
    int next = valueOf("NEWEST_VERSION", source) + 1;
    List<String> edits = new ArrayList<>();
    for (String constant : constants) {
      String start = constant + " = ";
      edits.addAll(List.of(PREFACE, start + valueOf(constant, source), start + next));
    }
    String jar = repository.resolve(JAR).toString();
    return new SourceEdits(String.join("-", constants), edits).compile(repository, jar, scratch)
        + File.pathSeparator
        + jar;
  }

  private static int valueOf(String constant, String source) {
    var found = Pattern.compile(constant + " = (\\d+)").matcher(source).results().findFirst();
    return Integer.parseInt(found.orElseThrow().group(1));
  }
}
