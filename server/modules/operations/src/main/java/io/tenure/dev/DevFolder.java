package io.tenure.dev;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;
import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** The folder that {@code --data} names: each node's data and log, and {@code cluster.json}. */
final class DevFolder {
  private static final String OWNER_FILE = "dev.app";

  private final Path path;

  /** Null if the user has named the folder, which any application may then use. */
  private final Path application;

  private final List<Path> madeByFirstStart = new ArrayList<>();

  /** Locked until this process ends, however it ends. */
  private FileChannel lock;

  DevFolder(Path path) {
    this(path, null);
  }

  private DevFolder(Path path, Path application) {
    this.path = path.toAbsolutePath().normalize();
    this.application = application;
  }

  /**
   * Has the application's name. If another application has taken that, a hash of its path follows.
   */
  static DevFolder forApplication(Path application, Path parent) throws IOException {
    String name = String.valueOf(application.getFileName()).replaceFirst("\\.jar$", "");
    Path hashed = parent.resolve("%s-%08x".formatted(name, application.toString().hashCode()));
    Path owner = parent.resolve(name).resolve(OWNER_FILE);
    boolean isTaken = Files.exists(owner) && !Files.readString(owner).equals(application + "\n");
    return new DevFolder(
        isTaken || Files.exists(hashed) ? hashed : parent.resolve(name), application);
  }

  Path path() {
    return path;
  }

  Path dataOf(DevNode node) {
    return path.resolve(node.id());
  }

  Path logOf(DevNode node) {
    return path.resolve(node.id() + ".log");
  }

  DevCredentials credentials() {
    return new DevCredentials(path.resolve("security"));
  }

  Path scratch() {
    return path.resolve("node-scratch");
  }

  Path clusterFile() {
    return path.resolve("cluster.json");
  }

  private Path lockFile() {
    return path.resolve("dev.lock");
  }

  private Path layoutFile() {
    return path.resolve("dev.layout");
  }

  /** Refuses a folder that is in use or does not suit the layout. Changes nothing on disk. */
  void check(Layout layout) throws CannotStart, IOException {
    if (Files.exists(path) && !Files.isDirectory(path)) {
      throw new CannotStart("--data " + path + " is not a folder");
    }
    if (Files.exists(lockFile())) {
      lock();
    }
    if (Files.exists(layoutFile())) {
      String earlier = Files.readString(layoutFile()).strip();
      if (!earlier.equals(layout.storeOptions())) {
        throw new CannotStart(
            "%s was made with another layout. Give %s, or choose another --data."
                .formatted(path, earlier));
      }
    }
  }

  /** Takes the folder for this run. */
  void claim(Layout layout, List<DevNode> nodes) throws CannotStart, IOException {
    Files.createDirectories(path);
    lock();
    Files.deleteIfExists(clusterFile());
    emptyScratch();
    if (application != null) {
      writeAtomically(path.resolve(OWNER_FILE), application.toString());
    }
    if (Files.notExists(layoutFile())) {
      nodes.stream().map(this::dataOf).filter(Files::notExists).forEach(madeByFirstStart::add);
      madeByFirstStart.add(layoutFile());
      writeAtomically(layoutFile(), layout.storeOptions());
    }
  }

  private void lock() throws CannotStart, IOException {
    if (lock == null) {
      lock = FileChannel.open(lockFile(), CREATE, WRITE);
      if (lock.tryLock() == null) {
        throw new CannotStart(
            path + " is in use by another ./tenure dev. Stop that one, or choose another --data.");
      }
    }
  }

  /** The description of a secure cluster has its tokens, so only the owner may read that. */
  void publish(String clusterJson) throws IOException {
    if (Files.exists(path.resolve("security"))) {
      writeAtomically(clusterFile(), clusterJson, asFileAttribute(Set.of(OWNER_READ, OWNER_WRITE)));
    } else {
      writeAtomically(clusterFile(), clusterJson);
    }
  }

  boolean isFirstStart() {
    return !madeByFirstStart.isEmpty();
  }

  /** Removes a cluster that never served, so that the next try is free to differ. Logs stay. */
  void undoFirstStart() throws IOException {
    for (Path made : madeByFirstStart) {
      deleteTree(made);
    }
  }

  private void emptyScratch() throws IOException {
    deleteTree(scratch());
    Files.createDirectory(scratch());
  }

  private static void writeAtomically(Path file, String text, FileAttribute<?>... mode)
      throws IOException {
    Path next = file.resolveSibling(file.getFileName() + ".next");
    Files.deleteIfExists(next);
    Files.createFile(next, mode);
    Files.writeString(next, text + "\n");
    Files.move(next, file, ATOMIC_MOVE);
  }

  private static void deleteTree(Path top) throws IOException {
    if (Files.exists(top)) {
      try (var paths = Files.walk(top)) {
        for (Path each : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(each);
        }
      }
    }
  }
}
