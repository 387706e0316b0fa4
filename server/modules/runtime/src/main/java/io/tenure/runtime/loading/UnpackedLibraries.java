package io.tenure.runtime.loading;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.jar.JarEntry;

/**
 * The temporary folder into which this process unpacks the libraries that jars carry. Files are
 * named by their content, so a reload unpacks only the libraries that have changed.
 *
 * <p>The process deletes the folder when it ends. It holds a lock in the folder until then, so that
 * the next process can tell the folder of one that was killed, and delete that.
 */
public final class UnpackedLibraries {
  private static final String PREFIX = "tenure-libraries-";
  private static final String LOCK = "lock";

  /** Null until the first library is unpacked. */
  private static UnpackedLibraries ofThisProcess;

  /** The libraries that have been unpacked, and those of each jar that is still reachable. */
  private static final Set<Path> unpacked = new HashSet<>();

  private static final Map<OpenJar, Set<Path>> used = new WeakHashMap<>();

  private final Path folder;
  private final FileChannel lock;

  UnpackedLibraries(Path parent) throws IOException {
    folder = Files.createTempDirectory(parent, PREFIX);
    // The file gets its name only once it is locked, so that nobody takes it for abandoned.
    lock = FileChannel.open(folder.resolve("next"), CREATE_NEW, WRITE);
    lock.lock();
    Files.move(folder.resolve("next"), folder.resolve(LOCK));
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(parent, PREFIX + "*")) {
      for (Path other : folders) {
        if (!other.equals(folder) && isAbandoned(other)) {
          delete(other);
        }
      }
    }
  }

  /** Makes the folder if it is missing. Other copies of jars may be put there too. */
  public static synchronized Path folder() throws IOException {
    if (ofThisProcess == null || !Files.isDirectory(ofThisProcess.folder)) {
      ofThisProcess = new UnpackedLibraries(Path.of(System.getProperty("java.io.tmpdir")));
      Path folder = ofThisProcess.folder;
      Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteAfterAllHooks(folder)));
    }
    return ofThisProcess.folder;
  }

  static synchronized Path fileOf(OpenJar jar, JarEntry library) throws IOException {
    String name = library.getName().substring(library.getName().lastIndexOf('/') + 1);
    Path file = folder().resolve("%08x%x-%s".formatted(library.getCrc(), library.getSize(), name));
    if (!Files.exists(file)) {
      try (InputStream in = jar.read(library.getName())) {
        Files.copy(in, file.resolveSibling("next"), REPLACE_EXISTING);
      }
      Files.move(file.resolveSibling("next"), file);
    }
    unpacked.add(file);
    used.computeIfAbsent(jar, _ -> new HashSet<>()).add(file);
    return file;
  }

  /** Deletes the libraries of the jars that the garbage collector has taken. */
  public static synchronized void deleteUnused() {
    var unused = new HashSet<>(unpacked);
    used.values().forEach(unused::removeAll);
    unused.forEach(file -> file.toFile().delete());
    unpacked.removeAll(unused);
  }

  private boolean isAbandoned(Path other) {
    try (var channel = FileChannel.open(other.resolve(LOCK), WRITE, NOFOLLOW_LINKS)) {
      return Files.isDirectory(other, NOFOLLOW_LINKS)
          && Files.getOwner(other).equals(Files.getOwner(folder))
          && channel.tryLock() != null;
    } catch (IOException | OverlappingFileLockException _) {
      return false;
    }
  }

  /** The application's own shutdown hooks may still read its libraries. */
  private static void deleteAfterAllHooks(Path folder) {
    // The JVM deletes these in the reverse order.
    folder.toFile().deleteOnExit();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      files.forEach(file -> file.toFile().deleteOnExit());
    } catch (IOException _) {
      // It has been deleted from outside.
    }
  }

  private static void delete(Path folder) {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      files.forEach(file -> file.toFile().delete());
      Files.delete(folder);
    } catch (IOException _) {
      // Another process is deleting it too.
    }
  }
}
