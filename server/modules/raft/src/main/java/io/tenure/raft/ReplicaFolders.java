package io.tenure.raft;

import io.tenure.kv.Folders;
import io.tenure.raft.election.RestartGate;
import io.tenure.raft.log.LogSurvey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folders of a node's replicas: {@code 7} for a founder of group 7, and {@code 7-2} for its
 * replica number 2.
 *
 * <p>A replica that is deleted leaves an empty folder as a tombstone, such as {@code 7-2.retired}.
 * A node that could not save its map would otherwise start that replica again, with nothing in it.
 * The tombstone is made by renaming, which works on a full disk too.
 */
record ReplicaFolders(Path root) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFolders.class);
  private static final String RETIRED = ".retired";
  private static final Pattern NAME = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?(\\.\\w+)?");

  private static final Pattern SET_ASIDE =
      Pattern.compile("(diverged|before-vouch)-.*|.*\\.(damaged|damaged_earlier|unreadable)");

  record Key(int group, int number) {}

  static Path damaged(Path folder) {
    return folder.resolveSibling(folder.getFileName() + ".damaged");
  }

  /** What was set aside before that, if the replica had not caught up in between. */
  static Path damagedEarlier(Path folder) {
    return folder.resolveSibling(folder.getFileName() + ".damaged_earlier");
  }

  /** The originals of the files that had {@link BadSectors}. */
  static Path unreadable(Path folder) {
    return folder.resolveSibling(folder.getFileName() + ".unreadable");
  }

  Path of(Key replica) {
    return root.resolve(replica.group + (replica.number == 0 ? "" : "-" + replica.number));
  }

  /** The replicas that have files here, including one whose deletion a crash cut short. */
  List<Key> list() {
    try {
      return Files.isDirectory(root)
          ? Folders.list(root).stream()
              .filter(folder -> !isTombstone(folder))
              .map(folder -> NAME.matcher(folder.getFileName().toString()))
              .filter(Matcher::matches)
              .map(ReplicaFolders::keyOf)
              .toList()
          : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What salvage, a divergence or a vouch has kept for an operator. */
  List<Path> setAside() throws IOException {
    return Files.isDirectory(root)
        ? Folders.list(root).stream()
            .filter(folder -> SET_ASIDE.matcher(folder.getFileName().toString()).matches())
            .toList()
        : List.of();
  }

  boolean isRetired(Key replica) {
    return Files.exists(tombstone(replica));
  }

  /**
   * The replica must have stopped.
   *
   * @param roundedTerm the group's, by the map that retires the replica
   */
  void retire(Key replica, long roundedTerm) throws IOException {
    Path tombstone = tombstone(replica);
    if (roundedTerm > 0 || Divergence.isRecordedIn(of(replica))) {
      // Only then may its files be kept.
      new ClosedReplica(of(replica)).completeLog();
    }
    if (Divergence.isRecordedIn(of(replica))) {
      // It may hold the only copy of some writes, so it is for an operator to delete.
      Folders.rename(of(replica), root.resolve("diverged-" + of(replica).getFileName()));
    }
    for (Path folder : List.of(of(replica), damaged(of(replica)), damagedEarlier(of(replica)))) {
      keepIfItMissedAVouch(folder, roundedTerm);
    }
    if (Files.exists(of(replica))) {
      Folders.rename(of(replica), tombstone);
    } else {
      Folders.create(tombstone);
    }
    for (Path file : Folders.list(tombstone)) {
      Folders.delete(file);
    }
    Folders.delete(damaged(of(replica)));
    Folders.delete(damagedEarlier(of(replica)));
    Folders.delete(unreadable(of(replica)));
  }

  /** No leader has compared such a log with its own, so it may be the only copy of some writes. */
  private void keepIfItMissedAVouch(Path folder, long roundedTerm) throws IOException {
    if (roundedTerm > 0
        && Files.exists(folder.resolve("log"))
        && LogSurvey.of(folder.resolve("log")).lastTerm().stream()
            .anyMatch(term -> RestartGate.wasVouchedForBetween(term, roundedTerm))) {
      String name = "before-vouch-%s-term-%d".formatted(folder.getFileName(), roundedTerm);
      Folders.rename(folder, root.resolve(name));
      LOG.warn(
          "A retired replica was away while its group went on at an operator's word. Its files"
              + " are kept in {}. Delete that folder if no write is missing.",
          root.resolve(name));
    }
  }

  private Path tombstone(Key replica) {
    return root.resolve(of(replica).getFileName() + RETIRED);
  }

  private static boolean isTombstone(Path folder) {
    try {
      return folder.toString().endsWith(RETIRED) && Folders.list(folder).isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Key keyOf(Matcher name) {
    int number = name.group(2) == null ? 0 : Integer.parseInt(name.group(2));
    return new Key(Integer.parseInt(name.group(1)), number);
  }
}
