package io.tenure.raft;

import io.tenure.kv.Folders;
import io.tenure.raft.core.Position;
import io.tenure.raft.log.LogSurvey;
import io.tenure.raft.log.Stretch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The last sound entry of a {@link FormerLog}. It is noted in the name of an empty file.
 *
 * @param isWhole whether the replica has acknowledged nothing beyond it, as far as its other files
 *     can tell
 */
record FormerEnd(Position position, boolean isWhole) {
  private static final Pattern NOTE =
      Pattern.compile("(former|partial)-log-(\\d{1,18})-(\\d{1,18})");

  /** Of a closed replica's log, or of one that it has set aside before, if that is higher. */
  static Optional<FormerEnd> of(Path folder, LogSurvey log, long checkpointIndex)
      throws IOException {
    Position last = endOf(log.end());
    if (!log.isEndInDoubt()
        && last.term() > 0
        && last.index() >= Math.max(checkpointIndex, CommitMarkFile.indexIn(folder))
        && !new RefillMarker(folder, last).isEmptied()) {
      return Optional.of(new FormerEnd(last, true));
    }
    return Stream.concat(
            log.stretches().stream().map(FormerEnd::endOf),
            notedIn(folder.resolve("meta")).stream().map(FormerEnd::position))
        .filter(end -> end.term() > 0)
        .max(Comparator.naturalOrder())
        .map(end -> new FormerEnd(end, false));
  }

  private static Position endOf(Stretch stretch) {
    return new Position(stretch.termAt(stretch.lastIndex()), stretch.lastIndex());
  }

  /** Leaves a note of just this end in the folder, or none. */
  static void noteIn(Path folder, Optional<FormerEnd> end) throws IOException {
    for (FormerEnd outdated : notedIn(folder)) {
      Files.delete(outdated.fileIn(folder));
    }
    if (end.isPresent()) {
      Files.createFile(end.get().fileIn(folder));
    }
    Folders.sync(folder);
  }

  static List<FormerEnd> notedIn(Path folder) throws IOException {
    List<Path> files = Folders.isFolder(folder) ? Folders.list(folder) : List.of();
    return files.stream()
        .map(file -> NOTE.matcher(file.getFileName().toString()))
        .filter(Matcher::matches)
        .map(FormerEnd::parse)
        .toList();
  }

  private static FormerEnd parse(Matcher name) {
    var position = new Position(Long.parseLong(name.group(2)), Long.parseLong(name.group(3)));
    return new FormerEnd(position, name.group(1).equals("former"));
  }

  Path fileIn(Path folder) {
    return folder.resolve(
        (isWhole ? "former" : "partial") + "-log-" + position.term() + "-" + position.index());
  }
}
