package io.tenure.system.faults;

import io.tenure.testkit.Program;
import io.tenure.testkit.SourceEdits;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Stands in for a later release: this build, with one more format. */
final class NextRelease {
  private static final String JAR = "server/target/tenure-server.jar";
  private static final List<String> ONE_MORE_FORMAT =
      List.of("wire/Formats.java", "int NEWEST = ", "int NEWEST = 1 + ");
  private static final List<String> NO_EARLIER_VERSION =
      List.of("net/Preface.java", "new Preface(versionOf(format),", "new Preface(newestVersion,");

  private NextRelease() {}

  /** It speaks this build's version as well as the next. Returns its class path. */
  static String compatible(Path scratch) throws IOException {
    return edited("compatible", ONE_MORE_FORMAT, scratch);
  }

  /** It speaks only the next version. Returns its class path. */
  static String incompatible(Path scratch) throws IOException {
    List<String> edits =
        Stream.concat(ONE_MORE_FORMAT.stream(), NO_EARLIER_VERSION.stream()).toList();
    return edited("incompatible", edits, scratch);
  }

  private static String edited(String name, List<String> edits, Path scratch) throws IOException {
    Path repository = Program.repository();
    String jar = repository.resolve(JAR).toString();
    return new SourceEdits(name, edits).compile(repository, jar, scratch)
        + File.pathSeparator
        + jar;
  }
}
