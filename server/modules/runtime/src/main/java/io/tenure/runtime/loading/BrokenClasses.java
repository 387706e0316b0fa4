package io.tenure.runtime.loading;

import io.tenure.runtime.TurnState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URISyntaxException;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Currency;
import java.util.List;
import java.util.TimeZone;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.net.ssl.SSLContext;

/**
 * A class is initialised by the first turn that uses it. If that turn happens to overflow its
 * stack, run out of memory or of file descriptors, or be stopped just then, the JVM never tries
 * again, and the class is broken for all objects.
 */
public final class BrokenClasses {
  private static final String NOT_INITIALISED = "Could not initialize class ";
  private static final String NO_DESCRIPTORS = "Too many open files";
  private static final int MAX_CAUSES = 8;

  /** Its classes load SQLite, so they are left alone until a type that uses SQL asks for them. */
  private static final String SQL_PACKAGE = "io.tenure.runtime.sql.";

  /** The JVM keeps only a description of what the initialiser threw. */
  private static final Pattern ACCIDENT =
      Pattern.compile(
          "StackOverflowError|OutOfMemoryError|InterruptedExc|\\$(Stopped|NoRoom)|"
              + NO_DESCRIPTORS);

  private BrokenClasses() {}

  /** The classes that this failure shows to be broken by accident. They might work another time. */
  static List<String> namesIn(Throwable thrown) {
    try {
      // Every run that is cut short at a call or a load ends with one.
      if (thrown instanceof TurnState.NotLoaded && thrown.getCause() == null) {
        return List.of();
      }
      return Stream.iterate(thrown, each -> each != null, Throwable::getCause)
          .limit(MAX_CAUSES)
          .flatMap(BrokenClasses::namedBy)
          .toList();
    } catch (Throwable _) {
      // An exception's own methods are the user's code.
      return List.of();
    }
  }

  private static Stream<String> namedBy(Throwable error) {
    if (followsAnAccident(error)) {
      return Stream.of(error.getMessage().substring(NOT_INITIALISED.length()));
    }
    // An initialiser often wraps this cause, and then only its first failure shows it.
    boolean lacksDescriptors =
        error instanceof Error
            && Stream.iterate(error, each -> each != null, Throwable::getCause)
                .limit(MAX_CAUSES)
                .anyMatch(each -> String.valueOf(each.getMessage()).contains(NO_DESCRIPTORS));
    Throwable fromInitialiser =
        error instanceof ExceptionInInitializerError && error.getCause() != null
            ? error.getCause()
            : error;
    return lacksDescriptors
        ? Arrays.stream(fromInitialiser.getStackTrace())
            .filter(frame -> frame.getMethodName().equals("<clinit>"))
            .map(StackTraceElement::getClassName)
        : Stream.empty();
  }

  private static boolean followsAnAccident(Throwable error) {
    return error.getClass() == NoClassDefFoundError.class
        && String.valueOf(error.getMessage()).startsWith(NOT_INITIALISED)
        && (error.getCause() == null || ACCIDENT.matcher(error.getCause().toString()).find());
  }

  /**
   * Initialises the common parts of the JDK that open a file at their first use. They would break
   * for good if that came at a moment without a free descriptor.
   */
  public static void initialiseJdk() {
    try {
      var _ = Mac.getInstance("HmacSHA256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no cryptography", e);
    }
    var _ = TimeZone.getTimeZone(ZoneId.of("Europe/London"));
    var _ = TimeZone.getDefault();
    var _ = Currency.getInstance("EUR");
    var _ = UUID.randomUUID();
    var _ = InetAddress.getLoopbackAddress();
    initialiseSocketsAndTls();
  }

  /** The default SSLContext is made once, and takes a store that it cannot open as empty. */
  private static void initialiseSocketsAndTls() {
    try {
      Selector.open().close();
      SocketChannel.open().close();
      var _ = SSLContext.getDefault();
    } catch (IOException | GeneralSecurityException _) {
      // The code that uses TLS will be told why, and other code does not need it.
    }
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
