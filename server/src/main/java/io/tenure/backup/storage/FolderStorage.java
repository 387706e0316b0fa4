package io.tenure.backup.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;

/** A backup in a folder. Only their owner may read its files, since they hold every object. */
public record FolderStorage(Path folder) implements BackupStorage {
  @Override
  public void write(String name, byte[] content) throws IOException {
    Path file = folder.toAbsolutePath().resolve(name);
    create(file.getParent());
    Path partial = Files.createTempFile(file.getParent(), null, ".partial");
    try (FileChannel channel = FileChannel.open(partial, WRITE)) {
      Channels.newOutputStream(channel).write(content);
      channel.force(true);
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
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
  private static void create(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      create(path.getParent());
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
