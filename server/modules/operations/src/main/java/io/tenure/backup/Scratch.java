package io.tenure.backup;

import io.tenure.backup.storage.BackupStorage;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.kv.Folders;
import io.tenure.kv.Rocks;
import io.tenure.kv.RocksTable;
import io.tenure.kv.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A command's temporary tables and files. They go when it is closed, or the command is stopped. */
public final class Scratch implements AutoCloseable {
  private static final long CACHE_BYTES = 256 << 20;

  private final Path folder = Files.createTempDirectory("tenure-");
  private final Thread onStop = new Thread(this::deleteFiles);
  private final List<RocksTable> tables = new ArrayList<>();
  private final AtomicInteger names = new AtomicInteger();
  private Rocks rocks;

  public Scratch() throws IOException {
    Runtime.getRuntime().addShutdownHook(onStop);
  }

  /** No file has this name yet. */
  public Path newPath() {
    return folder.resolve(Integer.toString(names.incrementAndGet()));
  }

  public BackupStorage newFolder() {
    return new FolderStorage(folder).within(newPath().getFileName() + "/");
  }

  public synchronized Table newTable() {
    rocks = rocks != null ? rocks : new Rocks(folder, CACHE_BYTES);
    tables.add(RocksTable.open(rocks, newPath()));
    return tables.getLast();
  }

  @Override
  public synchronized void close() {
    tables.forEach(RocksTable::close);
    if (rocks != null) {
      rocks.close();
    }
    deleteFiles();
    try {
      Runtime.getRuntime().removeShutdownHook(onStop);
    } catch (IllegalStateException _) {
      // The command is being stopped.
    }
  }

  private void deleteFiles() {
    try {
      Folders.delete(folder);
    } catch (IOException | UncheckedIOException e) {
      System.err.printf("Cannot delete %s: %s%n", folder, e);
    }
  }
}
