package io.tenure.backup.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;

/** A backup in a folder. Only their owner may read its files, since they hold every object. */
public record FolderStorage(Path folder) implements BackupStorage {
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
    Path partial = Files.createTempFile(file.getParent(), null, ".partial");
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
    Files.deleteIfExists(folder.resolve(name));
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
