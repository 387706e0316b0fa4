package io.tenure.schedules.check;

import io.tenure.schedules.trace.Trace;
import io.tenure.schedules.trace.Violation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A cluster at rest keeps no deleted files open. Either a node has forgotten to close them, or the
 * schedule has not closed them at a crash. Only Linux shows them.
 */
public record LeakCheck(Path dataFolder, Trace trace) {
  /** A few may be about to be closed, or belong to a stream that a crash has interrupted. */
  private static final int MOST_DELETED_FILES = 50;

  public void check() {
    File[] descriptors = new File("/proc/self/fd").listFiles();
    List<String> deleted =
        Stream.ofNullable(descriptors)
            .flatMap(Stream::of)
            .map(LeakCheck::targetOf)
            .filter(it -> it.startsWith(dataFolder.toString()) && it.endsWith(" (deleted)"))
            .toList();
    trace.event("%d deleted files are open", deleted.size());
    if (deleted.size() > MOST_DELETED_FILES) {
      trace.violation(
          Violation.LEAKED_FILES,
          "the cluster",
          "%d deleted files are open, such as %s".formatted(deleted.size(), deleted.getFirst()));
    }
  }

  private static String targetOf(File descriptor) {
    try {
      return Files.readSymbolicLink(descriptor.toPath()).toString();
    } catch (IOException _) {
      // It has been closed since it was listed.
      return "";
    }
  }
}
