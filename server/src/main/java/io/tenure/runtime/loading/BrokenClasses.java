package io.tenure.runtime.loading;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A class is initialised by the first turn that uses it. If that turn happens to overflow its
 * stack, run out of memory or be stopped just then, the JVM never tries again, and the class is
 * broken for all objects.
 */
public final class BrokenClasses {
  private static final String NOT_INITIALISED = "Could not initialize class ";
  private static final int MAX_CAUSES = 8;

  /** Its classes load SQLite, so they are left alone until a type that uses SQL asks for them. */
  private static final String SQL_PACKAGE = "io.tenure.runtime.sql.";

  /** The JVM keeps only a description of what the initialiser threw. */
  private static final Pattern ACCIDENT =
      Pattern.compile("StackOverflowError|OutOfMemoryError|InterruptedExc|\\$(Stopped|NoRoom)");

  private BrokenClasses() {}

  /**
   * The class that this failure is owed to, if it broke by accident and might work another time.
   */
  static Optional<String> nameIn(Throwable thrown) {
    try {
      return Stream.iterate(thrown, each -> each != null, Throwable::getCause)
          .limit(MAX_CAUSES)
          .filter(BrokenClasses::followsAnAccident)
          .map(error -> error.getMessage().substring(NOT_INITIALISED.length()))
          .findFirst();
    } catch (Throwable _) {
      // An exception's own methods are the user's code.
      return Optional.empty();
    }
  }

  private static boolean followsAnAccident(Throwable error) {
    return error.getClass() == NoClassDefFoundError.class
        && String.valueOf(error.getMessage()).startsWith(NOT_INITIALISED)
        && (error.getCause() == null || ACCIDENT.matcher(error.getCause().toString()).find());
  }

  /** Initialises the classes of this one's package and those below it, before any turn can. */
  public static void initialiseAllBeside(Class<?> anchor) {
    try {
      Path source = Path.of(anchor.getProtectionDomain().getCodeSource().getLocation().toURI());
      if (Files.isDirectory(source)) {
        initialiseAllIn(source, anchor);
      } else {
        try (FileSystem jar = FileSystems.newFileSystem(source)) {
          initialiseAllIn(jar.getPath("/"), anchor);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (URISyntaxException | ClassNotFoundException e) {
      throw new IllegalStateException("cannot list the classes beside " + anchor, e);
    }
  }

  private static void initialiseAllIn(Path root, Class<?> anchor)
      throws IOException, ClassNotFoundException {
    try (Stream<Path> files = Files.walk(root.resolve(anchor.getPackageName().replace('.', '/')))) {
      for (Path file : files.filter(each -> each.toString().endsWith(".class")).toList()) {
        String name = root.relativize(file).toString().replace('/', '.');
        if (!name.startsWith(SQL_PACKAGE) || anchor.getName().startsWith(SQL_PACKAGE)) {
          Class.forName(name.substring(0, name.lastIndexOf('.')), true, anchor.getClassLoader());
        }
      }
    }
  }
}
