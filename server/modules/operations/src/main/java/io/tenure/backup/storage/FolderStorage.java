package io.tenure.backup.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toCollection;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;

/** A backup in a folder. Only their owner may read its files, since they hold every object. */
public record FolderStorage(Path folder) implements BackupStorage {
  /** Ends the name of a file that is being written, or whose writer has died. */
  public static final String UNFINISHED = ".partial";

  /** Gives a finished file its name. */
  private interface Naming {
    void name(Path partial, Path file) throws IOException;
  }

  @Override
  public void write(String name, byte[] content) throws IOException {
    write(name, content, FolderStorage::replace);
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    try {
      write(name, content, FolderStorage::addName);
      return true;
    } catch (FileAlreadyExistsException e) {
      return false;
    }
  }

  private static void replace(Path partial, Path file) throws IOException {
    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** A rename would replace the file, and a link does not. */
  private static void addName(Path partial, Path file) throws IOException {
    try {
      Files.createLink(file, partial);
    } catch (UnsupportedOperationException | FileSystemException _) {
      // The name is taken, or the file system has no links. An empty file claims the name too.
      replace(partial, Files.createFile(file));
    }
  }

  private void write(String name, byte[] content, Naming naming) throws IOException {
    Path file = folder.toAbsolutePath().resolve(name);
    createFolder(file.getParent());
    Path partial = Files.createTempFile(file.getParent(), null, UNFINISHED);
    try (FileChannel channel = FileChannel.open(partial, WRITE)) {
      Channels.newOutputStream(channel).write(content);
      channel.force(true);
      naming.name(partial, file);
    } finally {
      Files.deleteIfExists(partial);
    }
    sync(file.getParent());
  }

  @Override
  public Optional<byte[]> read(String name) throws IOException {
    try (InputStream in = Files.newInputStream(folder.resolve(name))) {
      return Optional.of(in.readNBytes(MOST_FILE_BYTES));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  @Override
  public void delete(String name) throws IOException {
    Path file = folder.resolve(name);
    Files.deleteIfExists(file);
    if (name.contains("/")) {
      try {
        Files.deleteIfExists(file.getParent());
      } catch (DirectoryNotEmptyException _) {
        // It goes with its last file.
      }
    }
  }

  @Override
  public Optional<byte[]> read(String name, int offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(folder.resolve(name), READ)) {
      return Optional.of(Channels.newInputStream(channel.position(offset)).readNBytes(length));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public List<Listed> list(String within, String after, int most) throws IOException {
    List<Listed> found = new ArrayList<>();
    addFiles(within, after, most, found);
    return found;
  }

  /**
   * Only the entries that it takes cost a system call, since a folder may have thousands. A
   * folder's files sort as its name does with a slash, which is after a longer name such as "a-b"
   * for "a".
   */
  private void addFiles(String within, String after, int most, List<Listed> found)
      throws IOException {
    Queue<String> names;
    try (Stream<Path> files = Files.list(folder.resolve(within))) {
      names =
          files.map(file -> within + file.getFileName()).collect(toCollection(PriorityQueue::new));
    } catch (NoSuchFileException _) {
      return;
    }
    while (!names.isEmpty() && found.size() < most) {
      String name = names.remove();
      if (name.endsWith("/")) {
        addFiles(name, after, most, found);
      } else if ((name + "/").compareTo(after) > 0 || after.startsWith(name + "/")) {
        try {
          var file = Files.readAttributes(folder.resolve(name), BasicFileAttributes.class);
          if (file.isDirectory()) {
            names.add(name + "/");
          } else if (name.compareTo(after) > 0) {
            found.add(new Listed(name, file.size()));
          }
        } catch (NoSuchFileException _) {
          // It has just been deleted.
        }
      }
    }
  }

  /** A new folder is durable only once its parent has been synced. */
  private static void createFolder(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      createFolder(path.getParent());
      Files.createDirectories(path);
      sync(path.getParent());
    }
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
