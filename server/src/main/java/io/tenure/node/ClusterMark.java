package io.tenure.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.kv.Folders;
import io.tenure.raft.ClosedReplica;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which cluster a folder's replicas are of. Their names are the same in every cluster, and a lost
 * cluster's logs would win the elections of a restored one.
 *
 * <p>The file {@code groups/cluster} says it, and so does the saved map, so either may be lost. A
 * coordinator may lose both, since its replica of the map's group says it too. Replicas for which
 * nothing speaks are set aside, and the node refills as from an empty disk.
 */
final class ClusterMark {
  private static final Logger log = LoggerFactory.getLogger(ClusterMark.class);

  /** A founder starts its replica of the map's group before the cluster has an id. */
  private static final String FOUNDING = "founding";

  private static final Pattern OF_THE_MAP = Pattern.compile("0(-\\d+)?");

  private final Path groups;
  private final Path mapFile;
  private String saved;
  private String cluster;
  private boolean isFounding;

  ClusterMark(Path groups, Path mapFile) {
    this.groups = groups;
    this.mapFile = mapFile;
    saved = CheckedFiles.read(file()).map(ByteString::toStringUtf8).orElse("");
    cluster = saved.equals(FOUNDING) ? "" : saved;
  }

  Optional<String> cluster() {
    return Optional.of(cluster).filter(id -> !id.isEmpty());
  }

  /** Whether the cluster is known, and the replica of its map that founded it is still here. */
  boolean hasFoundersReplica() {
    try {
      return !cluster.isEmpty() && Folders.isFolder(groups.resolve("0"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Call this if the node has no sound map, before it talks to anybody or starts a replica. */
  void consultReplicaOfTheMap() throws IOException {
    if (!cluster.isEmpty()) {
      return;
    }
    List<Path> replicas = replicas();
    // The mark of a founder shows that any other replicas are older than the one that it began.
    boolean areOfOneCluster = !saved.equals(FOUNDING) || replicas.size() == 1;
    List<String> named =
        replicas.stream()
            .filter(replica -> areOfOneCluster && OF_THE_MAP.matcher(nameOf(replica)).matches())
            .map(StoredMap::in)
            .filter(StoredMap::isCertain)
            .map(StoredMap::cluster)
            .distinct()
            .toList();
    if (named.size() == 1) {
      cluster = named.getFirst();
      save(cluster);
    }
  }

  /** Comes before a founder's first replica starts. */
  void beginFounding() {
    isFounding = true;
    if (cluster.isEmpty()) {
      save(FOUNDING);
    }
  }

  /**
   * Comes before a map is saved or followed, and returns false if the folder is another cluster's.
   *
   * @throws IOException if replicas of an unknown cluster could not be set aside
   */
  boolean claimFor(String id) throws IOException {
    if (cluster.isEmpty()) {
      if (!savedMapNames(id)) {
        setAsideUnlessOf(id);
      }
      cluster = id;
    }
    if (cluster.equals(id) && !saved.equals(id)) {
      save(id);
    }
    return cluster.equals(id);
  }

  /** An id is random, so even a damaged map that holds it is of that cluster. */
  private boolean savedMapNames(String id) {
    try {
      return Files.readString(mapFile, ISO_8859_1).contains(id);
    } catch (IOException _) {
      return false;
    }
  }

  private void setAsideUnlessOf(String id) throws IOException {
    List<Path> replicas = replicas().stream().filter(it -> !mayHaveFounded(it, id)).toList();
    if (replicas.isEmpty()) {
      return;
    }
    Path aside = groups.resolve("unclaimed-" + UUID.randomUUID());
    Folders.create(aside);
    for (Path replica : replicas) {
      new ClosedReplica(replica).completeLog();
      Folders.rename(replica, aside.resolve(replica.getFileName()));
    }
    log.warn(
        "No file says which cluster this node's replicas are of, so they are refilled. Their"
            + " files are kept in {}. Delete that folder if no write is missing.",
        aside);
  }

  /**
   * An earlier start may have begun to found another cluster, whose entries would pass for ours.
   */
  private boolean mayHaveFounded(Path replica, String id) {
    return nameOf(replica).equals("0")
        && (isFounding || (saved.equals(FOUNDING) && StoredMap.in(replica).mayBeOf(id)));
  }

  private List<Path> replicas() throws IOException {
    List<Path> replicas = new ArrayList<>();
    for (Path entry : Folders.isFolder(groups) ? Folders.list(groups) : List.<Path>of()) {
      if (Character.isDigit(nameOf(entry).charAt(0)) && Folders.isFolder(entry)) {
        replicas.add(entry);
      }
    }
    return replicas;
  }

  private static String nameOf(Path entry) {
    return entry.getFileName().toString();
  }

  private void save(String content) {
    try {
      Folders.create(groups);
      CheckedFiles.write(file(), content.getBytes(UTF_8));
      saved = content;
    } catch (IOException e) {
      log.warn("Cannot save {}: {}", file(), e.toString());
    }
  }

  private Path file() {
    return groups.resolve("cluster");
  }
}
