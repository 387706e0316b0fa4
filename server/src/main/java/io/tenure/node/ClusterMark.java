package io.tenure.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.store.kv.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which cluster a folder's replicas are of. Their names are the same in every cluster, and a lost
 * cluster's logs would win the elections of a restored one.
 *
 * <p>The file {@code groups/cluster} says it, and so does the saved map, so either may be lost.
 * Replicas for which neither speaks are set aside, and the node refills as from an empty disk.
 */
final class ClusterMark {
  private static final Logger log = LoggerFactory.getLogger(ClusterMark.class);

  /** A founder starts its replica of the map's group before the cluster has an id. */
  private static final String FOUNDING = "founding";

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

  /**
   * Comes before a founder's first replica starts. If that has a log already, the founders can only
   * go on with the cluster of that log.
   */
  void beginFounding() {
    isFounding = true;
    if (cluster.isEmpty() && !Files.exists(groups.resolve("0"))) {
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
        setReplicasAside();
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

  private void setReplicasAside() throws IOException {
    if (!Files.isDirectory(groups) || isFounding) {
      return;
    }
    List<Path> replicas = Folders.list(groups).stream().filter(this::isUnclaimed).toList();
    if (replicas.isEmpty()) {
      return;
    }
    Path aside = groups.resolve("unclaimed-" + UUID.randomUUID());
    Folders.create(aside);
    for (Path replica : replicas) {
      Folders.rename(replica, aside.resolve(replica.getFileName()));
    }
    log.warn(
        "No file says which cluster this node's replicas are of, so they are refilled. Their"
            + " files are kept in {}. Delete that folder if no write is missing.",
        aside);
  }

  private boolean isUnclaimed(Path entry) {
    String name = entry.getFileName().toString();
    return Character.isDigit(name.charAt(0))
        && Files.isDirectory(entry)
        && !(saved.equals(FOUNDING) && name.equals("0"));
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
