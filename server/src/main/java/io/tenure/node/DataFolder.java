package io.tenure.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.tenure.kv.Folders;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's folder. It says whose it is and which of the {@link Formats} a build must support to
 * open it. Only one process at a time may have it.
 */
final class DataFolder {
  private static final Logger log = LoggerFactory.getLogger(DataFolder.class);

  /** The number by which a folder names the first format. Each later format adds one. */
  private static final int FIRST_NUMBER = 4;

  private static final Pattern IDENTITY = Pattern.compile("format ([0-9]{1,4}), (.*)");
  private static final Pattern ID = Pattern.compile(", node ([^,]+),");

  private final Path path;
  private final String owner;
  private final int formatAtStart;
  private final ClusterMark mark;
  private volatile int markedFormat;

  @SuppressWarnings("FieldCanBeLocal") // The lock would go when its channel was collected.
  private final FileChannel lock;

  DataFolder(Path path, NodeInfo self) {
    this.path = path;
    this.owner = "node %s, region %s".formatted(self.getId(), self.getRegion());
    try {
      Files.createDirectories(path);
      lock = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
      if (lock.tryLock() == null) {
        throw new IllegalArgumentException(
            "the data folder " + path + " is in use by another process");
      }
      if (!Folders.exists(identityFile())) {
        writeIdentity(Formats.FIRST);
      }
      formatAtStart = checkIdentity();
      markedFormat = formatAtStart;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the data folder " + path + ": " + e, e);
    }
    mark = new ClusterMark(groups(), mapFile());
  }

  private int checkIdentity() throws IOException {
    String found = new String(Files.readAllBytes(identityFile()), UTF_8).strip();
    Matcher parts = IDENTITY.matcher(found);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "%s is damaged. If the folder is this node's (%s), delete that file and start again"
              .formatted(identityFile(), owner));
    }
    if (!parts.group(2).equals(owner)) {
      throw new IllegalArgumentException(
          "the data folder %s belongs to another node (%s), not to this one (%s)"
              .formatted(path, found, owner));
    }
    int format = Integer.parseInt(parts.group(1)) - FIRST_NUMBER + Formats.FIRST;
    if (format > Formats.NEWEST) {
      throw new IllegalArgumentException(Formats.tooNew("the data folder " + path, format));
    }
    if (format < Formats.FIRST) {
      throw new IllegalArgumentException("the data folder " + path + " is older than any release");
    }
    return format;
  }

  private void writeIdentity(int format) throws IOException {
    String identity = "format %d, %s\n".formatted(FIRST_NUMBER + format - Formats.FIRST, owner);
    CheckedFiles.replace(identityFile(), identity.getBytes(UTF_8));
  }

  private Path identityFile() {
    return path.resolve("identity");
  }

  int formatAtStart() {
    return formatAtStart;
  }

  /** No build without this format can open the folder. Any thread may ask. */
  int markedFormat() {
    return markedFormat;
  }

  /** Keeps builds without this format from opening the folder. Any thread may call this. */
  synchronized void markFormat(int format) throws IOException {
    if (format > markedFormat) {
      writeIdentity(format);
      markedFormat = format;
      log.info("This cluster requires format {}, and refuses builds that lack it", format);
    }
  }

  /** A full disk does not stop the node, since each replica tries again before it opens. */
  void requireFormat(int format) {
    try {
      markFormat(format);
    } catch (IOException e) {
      log.warn("Cannot mark the data folder with format {}: {}", format, e.toString());
    }
  }

  /** The id of the node that has used the folder, if one has. */
  static Optional<String> idIn(Path path) {
    Path file = path.resolve("identity");
    try {
      String identity = Folders.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
      return ID.matcher(identity).results().findFirst().map(found -> found.group(1));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the data folder " + path + ": " + e, e);
    }
  }

  Path groups() {
    return groupsIn(path);
  }

  static Path groupsIn(Path folder) {
    return folder.resolve("groups");
  }

  Path code() {
    return path.resolve("code");
  }

  Path acceptedDeployment() {
    return path.resolve("deployment");
  }

  Path deaths() {
    return path.resolve("deaths");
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
