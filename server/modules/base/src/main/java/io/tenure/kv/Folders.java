package io.tenure.kv;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Changes to folders that survive a power loss: a name is durable only once its parent is synced.
 */
public final class Folders {
  private Folders() {}

  public static void create(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (!Files.isDirectory(parent)) {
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
    if (Files.exists(folder)) {
      rename(folder, discarded);
      delete(discarded);
    }
  }

  /** Deletes a file, or a folder with all that is in it, if it exists. */
  public static void delete(Path path) throws IOException {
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
