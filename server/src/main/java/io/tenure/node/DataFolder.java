package io.tenure.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.NodeInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's folder. It says whose it is, and only one process at a time may have it. */
final class DataFolder {
  private static final Logger log = LoggerFactory.getLogger(DataFolder.class);
  private static final int FORMAT = 4;
  private static final Pattern ID = Pattern.compile(", node ([^,]+),");

  private final Path path;
  private final ClusterMark mark;

  @SuppressWarnings("FieldCanBeLocal") // The lock would go when its channel was collected.
  private final FileChannel lock;

  DataFolder(Path path, NodeInfo self) {
    this.path = path;
    String identity =
        "format %d, node %s, region %s".formatted(FORMAT, self.getId(), self.getRegion());
    try {
      Files.createDirectories(path);
      lock = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
      if (lock.tryLock() == null) {
        throw new IllegalArgumentException(
            "the data folder " + path + " is in use by another process");
      }
      Path file = path.resolve("identity");
      if (!Files.exists(file)) {
        CheckedFiles.replace(file, (identity + "\n").getBytes(UTF_8));
      }
      String found = new String(Files.readAllBytes(file), UTF_8).strip();
      if (!found.equals(identity)) {
        throw new IllegalArgumentException(
            "the data folder %s belongs to another node (%s), not to this one (%s)"
                .formatted(path, found, identity));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the data folder " + path + ": " + e, e);
    }
    mark = new ClusterMark(groups(), mapFile());
  }

  /** The id of the node that has used the folder, if one has. */
  static Optional<String> idIn(Path path) {
    Path file = path.resolve("identity");
    try {
      String identity = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
      return ID.matcher(identity).results().findFirst().map(found -> found.group(1));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the data folder " + path + ": " + e, e);
    }
  }

  Path groups() {
    return path.resolve("groups");
  }

  Path stallLog() {
    return path.resolve("stalls.log");
  }

  ClusterMark mark() {
    return mark;
  }

  /** The last map that this node saw. Without a sound one it simply asks the seeds. */
  ClusterMap savedMap() {
    try {
      ByteString saved = CheckedFiles.read(mapFile()).orElse(ByteString.EMPTY);
      ClusterMap map = ClusterMap.parseFrom(saved);
      if (!saved.isEmpty()) {
        if (mark.claimFor(map.getCluster())) {
          return map;
        }
        log.warn("Ignoring {}, since the replicas here are of another cluster", mapFile());
      }
    } catch (IOException e) {
      log.warn("Ignoring {}: {}", mapFile(), e.toString());
    }
    try {
      mark.consultReplicaOfTheMap();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the data folder " + path + ": " + e, e);
    }
    return ClusterMap.getDefaultInstance();
  }

  void save(ClusterMap map) {
    try {
      CheckedFiles.write(mapFile(), map.toByteArray());
    } catch (IOException e) {
      log.warn("Cannot save the cluster map: {}", e.toString());
    }
  }

  private Path mapFile() {
    return path.resolve("map");
  }
}
