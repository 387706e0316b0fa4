package io.tenure.raft.log;

import io.tenure.kv.Folders;
import io.tenure.raft.log.Stretch.Part;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes a sound log out of one {@link Stretch} of a closed replica's log. */
public final class LogRepair {
  private LogRepair() {}

  /**
   * Deletes all but the log's last stretch. After a crash, a new survey ends with the same entries.
   */
  public static void keepOnlyTheEnd(LogSurvey survey, Path folder) throws IOException {
    Path copy = folder.resolve("part.next");
    for (Part part : survey.end().parts) {
      if (part.start().offset() > 0 || part.endsBadly()) {
        copy(part, copy);
        Folders.rename(copy, Segments.fileIn(folder, part.start().index()));
      }
    }
    for (Path file : LogSurvey.filesIn(folder)) {
      if (Segments.firstIndexOf(file).orElseThrow() < survey.end().firstIndex()) {
        Files.delete(file);
        Folders.sync(folder);
      }
    }
  }

  /** Fills an empty folder with a log of just these entries, and leaves their own log as it is. */
  public static void copyTo(Path folder, Stretch stretch) throws IOException {
    for (Part part : stretch.parts) {
      copy(part, Segments.fileIn(folder, part.start().index()));
    }
    Folders.sync(folder);
  }

  private static void copy(Part part, Path to) throws IOException {
    try (Segment segment = Segment.of(part)) {
      segment.copyTo(to);
    }
  }
}
