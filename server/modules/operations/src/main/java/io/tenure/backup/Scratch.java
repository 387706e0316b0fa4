package io.tenure.backup;

import io.tenure.backup.storage.BackupStorage;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.kv.Folders;
import io.tenure.kv.Rocks;
import io.tenure.kv.RocksTable;
import io.tenure.kv.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A command's temporary tables and files. They go when it is closed, or the command is stopped.
 *
 * <p>The command's machine may lie outside a jurisdiction. So that one's objects are
 * <em>confined</em> to a second folder, which is in memory unless the operator has named one.
 */
public final class Scratch implements AutoCloseable {
  private static final long CACHE_BYTES = 256 << 20;
  private static final Path MEMORY = Path.of("/dev/shm");
  private static final String PREFIX = "tenure-";

  /** Gives a folder in which a jurisdiction's objects may lie. */
  @FunctionalInterface
  public interface Confinement {
    Path folder() throws BackupException, IOException;
  }

  private final Path folder = Files.createTempDirectory(PREFIX);
  private final Confinement confinement;
  private final Thread onStop = new Thread(this::deleteFiles);
  private final List<RocksTable> tables = new ArrayList<>();
  private final AtomicInteger names = new AtomicInteger();
  private Rocks rocks;

  /** Null until something is confined. */
  private volatile Path confined;

  private volatile boolean confinesAll;

  public Scratch() throws IOException {
    this(Scratch::inMemory);
  }

  public Scratch(Confinement confinement) throws IOException {
    this.confinement = confinement;
    Runtime.getRuntime().addShutdownHook(onStop);
  }

  private static Path inMemory() throws BackupException, IOException {
    String advice = "give --unpack-in FOLDER, with a folder that lies within the jurisdiction";
    FileStore memory = Files.isWritable(MEMORY) ? Files.getFileStore(MEMORY) : null;
    if (memory == null || !memory.type().equals("tmpfs")) {
      throw new BackupException(
          "a jurisdiction's objects have to be unpacked, and this machine has no folder in memory, so "
              + advice);
    }
    System.out.printf(
        "A jurisdiction's objects are unpacked in memory, in %s. If its %d MiB are too few, %s.%n",
        MEMORY, memory.getUsableSpace() >> 20, advice);
    return MEMORY;
  }

  /** No file has this name yet. Once anything is confined, so is this, as it may be a part. */
  public Path newPath() throws IOException {
    try {
      return parent(confinesAll || confined != null).resolve(newName());
    } catch (BackupException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** For a command that makes files before it knows whose objects they hold. */
  public void confineAll() {
    confinesAll = true;
  }

  public BackupStorage newFolder(boolean isConfined) throws BackupException, IOException {
    return new FolderStorage(parent(isConfined)).within(newName() + "/");
  }

  public synchronized Table newTable(boolean isConfined) throws BackupException, IOException {
    rocks = rocks != null ? rocks : new Rocks(folder, CACHE_BYTES);
    tables.add(RocksTable.open(rocks, parent(isConfined).resolve(newName())));
    return tables.getLast();
  }

  private synchronized Path parent(boolean isConfined) throws BackupException, IOException {
    if (isConfined && confined == null) {
      confined = Files.createTempDirectory(confinement.folder(), PREFIX);
    }
    return isConfined ? confined : folder;
  }

  private String newName() {
    return Integer.toString(names.incrementAndGet());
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
    if (confined != null) {
      delete(confined);
    }
    delete(folder);
  }

  private static void delete(Path folder) {
    try {
      Folders.delete(folder);
    } catch (IOException | UncheckedIOException e) {
      System.err.printf("Cannot delete %s: %s%n", folder, e);
    }
  }
}
