package io.tenure.kv;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Changes to folders that survive a power loss: a name is durable only once its parent is synced.
 */
public final class Folders {
  private Folders() {}

  /** Unlike {@link Files#exists}, this does not take a disk's error for an answer. */
  public static boolean exists(Path path) throws IOException {
    return attributesOf(path).isPresent();
  }

  /** Likewise for {@link Files#isDirectory}. */
  public static boolean isFolder(Path path) throws IOException {
    return attributesOf(path).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  private static Optional<BasicFileAttributes> attributesOf(Path path) throws IOException {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  public static void create(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (!isFolder(parent)) {
      create(parent);
    }
    Files.createDirectories(folder);
    sync(parent);
  }

  /** Syncs a file or a folder. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  public static void rename(Path from, Path to) throws IOException {
    Files.move(from, to, ATOMIC_MOVE);
    sync(to.toAbsolutePath().getParent());
  }

  /** Deletes a folder under another name, so that a crash cannot leave half of it in place. */
  public static void discard(Path folder) throws IOException {
    Path discarded = folder.resolveSibling(folder.getFileName() + ".discarded");
    delete(discarded);
    if (exists(folder)) {
      rename(folder, discarded);
      delete(discarded);
    }
  }

  /** Deletes a file, or a folder with all that is in it, if it exists. */
  public static void delete(Path path) throws IOException {
    // After an error this takes a folder for a file, and fails to delete it unless it is empty.
    if (Files.isDirectory(path)) {
      for (Path child : list(path)) {
        delete(child);
      }
    }
    Files.deleteIfExists(path);
  }

  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> children = Files.list(folder)) {
      return children.sorted().toList();
    }
  }
}
