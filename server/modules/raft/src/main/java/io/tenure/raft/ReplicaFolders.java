package io.tenure.raft;

import io.tenure.kv.Folders;
import io.tenure.raft.log.LogSurvey;
import io.tenure.raft.log.NodeLog;
import io.tenure.wire.Terms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

  /** What lies beside the replicas' folders, and has no rows or is cleared by their scrubs. */
  private static final Set<String> NODES_OWN =
      Set.of(NodeLog.FOLDER, "cluster", "cluster.next", "write-check", "native", "lost+found");

  /** The same for what lies in a replica's folder. */
  private static final Pattern REPLICAS_OWN =
      Pattern.compile("table|log|checkpoints|incoming|meta|scrubbed|diverged|node-log-tag-.*");

  /** Copies that a crash has cut short, and what was being deleted. Nothing takes them up again. */
  private static final Pattern UNFINISHED = Pattern.compile("before-vouch|.*\\.(next|discarded)");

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
      return Folders.isFolder(root)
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

  /** The replicas' folders, and all else that may have rows, whoever has put it here. */
  List<Path> withRows() throws IOException {
    return Folders.isFolder(root)
        ? Folders.list(root).stream().filter(it -> !isNodesOwn(it) && !isTombstone(it)).toList()
        : List.of();
  }

  static boolean isNodesOwn(Path entry) {
    return NODES_OWN.contains(nameOf(entry));
  }

  /** Empty unless this is a replica's folder, or one that is being deleted. */
  static Optional<Key> replicaIn(Path entry) {
    Matcher name = NAME.matcher(nameOf(entry));
    return name.matches() && (name.group(3) == null || name.group(3).equals(RETIRED))
        ? Optional.of(keyOf(name))
        : Optional.empty();
  }

  /** What a replica's folder has that its scrubs know nothing of. */
  static List<Path> strangersIn(Path replica) throws IOException {
    try {
      return Folders.list(replica).stream()
          .filter(it -> !REPLICAS_OWN.matcher(nameOf(it)).matches())
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  /** The replica must not be running. */
  static void deleteUnfinishedCopiesIn(Path replica) throws IOException {
    for (Path entry : strangersIn(replica)) {
      if (UNFINISHED.matcher(nameOf(entry)).matches()) {
        Folders.delete(entry);
      }
    }
  }

  private static String nameOf(Path entry) {
    return entry.getFileName().toString();
  }

  /** False if the disk cannot say, so a replica asks again as it starts. */
  boolean isKnownToBeRetired(Key replica) {
    try {
      return Folders.exists(tombstoneOf(of(replica)));
    } catch (IOException _) {
      return false;
    }
  }

  static void requireNotRetired(Path folder) throws IOException {
    if (Folders.exists(tombstoneOf(folder))) {
      throw new IOException(folder + " has been retired");
    }
  }

  /**
   * The replica must have stopped.
   *
   * @param roundedTerm the group's, by the map that retires the replica
   */
  void retire(Key replica, long roundedTerm) throws IOException {
    Path tombstone = tombstoneOf(of(replica));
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
    if (Folders.exists(of(replica))) {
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
    if (Terms.wasVouchedForBetween(0, roundedTerm)
        && Folders.exists(folder.resolve("log"))
        && LogSurvey.of(folder.resolve("log")).lastTerm().stream()
            .anyMatch(term -> term < roundedTerm)) {
      String name = "before-vouch-%s-term-%d".formatted(folder.getFileName(), roundedTerm);
      Folders.rename(folder, root.resolve(name));
      LOG.warn(
          "A retired replica was away while its group went on at an operator's word. Its files"
              + " are kept in {}. Delete that folder if no write is missing.",
          root.resolve(name));
    }
  }

  private static Path tombstoneOf(Path folder) {
    return folder.resolveSibling(folder.getFileName() + RETIRED);
  }

  private static boolean isTombstone(Path folder) {
    try {
      return folder.toString().endsWith(RETIRED)
          && Folders.isFolder(folder)
          && Folders.list(folder).isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Key keyOf(Matcher name) {
    int number = name.group(2) == null ? 0 : Integer.parseInt(name.group(2));
    return new Key(Integer.parseInt(name.group(1)), number);
  }
}
