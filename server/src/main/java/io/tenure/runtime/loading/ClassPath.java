package io.tenure.runtime.loading;

import io.tenure.runtime.ApplicationException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.Cleaner;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.stream.Stream;
import org.slf4j.simple.SimpleServiceProvider;

/**
 * An application's jars, in the order in which they are searched. Each jar that was given is
 * followed by the libraries that it carries in {@code META-INF/lib}, and then by the files that its
 * manifest's {@code Class-Path} names.
 *
 * <p>Libraries are carried whole, because merging them into one jar breaks their signatures and
 * manifests, and loses all but one of the files that share a name, such as lists of services. They
 * are unpacked into a temporary folder, since some libraries reopen their own jar by its path.
 */
final class ClassPath {
  private static final String LIBRARIES = "META-INF/lib/";
  private static final Cleaner CLEANER = Cleaner.create();

  private final List<OpenJar> jars = new ArrayList<>();

  /** The temporary folder, followed by the files in it. Empty if no jar carries a library. */
  private final List<Path> unpacked = new ArrayList<>();

  private ClassPath() {}

  static ClassPath open(List<Path> given) {
    var classPath = new ClassPath();
    List<Path> unpacked = classPath.unpacked;
    CLEANER.register(classPath, () -> unpacked.reversed().forEach(it -> it.toFile().delete()));
    for (Path jar : given) {
      classPath.add(jar);
    }
    classPath.addLoggerIfNoneIsChosen();
    return classPath;
  }

  /** Whether an entry of this name is a library that its jar carries. */
  static boolean isLibrary(String entry) {
    return entry.startsWith(LIBRARIES) && entry.endsWith(".jar");
  }

  /** The jars that have this entry, in order. */
  Stream<OpenJar> having(String entry) {
    return jars.stream().filter(jar -> jar.has(entry));
  }

  private void add(Path path) {
    if (!Files.isRegularFile(path)) {
      throw new ApplicationException("there is no jar at " + path);
    }
    Path absolute = path.toAbsolutePath().normalize();
    if (jars.stream().anyMatch(jar -> jar.path().equals(absolute))) {
      return;
    }
    try {
      var jar = new OpenJar(absolute);
      jars.add(jar);
      List<String> named = jar.manifestClassPath();
      for (String library : librariesOf(jar, named)) {
        jars.add(new OpenJar(unpack(jar, library)));
      }
      named.stream().flatMap(name -> fileBeside(absolute, name)).forEach(this::add);
    } catch (IOException e) {
      throw new ApplicationException("cannot read " + path + " as a jar: " + e.getMessage(), e);
    }
  }

  /** The order is the build's where the manifest records it, and otherwise alphabetical. */
  private static List<String> librariesOf(OpenJar jar, List<String> named) {
    return jar.entries()
        .map(JarEntry::getName)
        .filter(ClassPath::isLibrary)
        .sorted(
            Comparator.<String>comparingInt(
                    it -> named.contains(it) ? named.indexOf(it) : named.size())
                .thenComparing(Comparator.naturalOrder()))
        .toList();
  }

  /** As in the JVM, a name that leads to no file is ignored. */
  private static Stream<Path> fileBeside(Path jar, String name) {
    try {
      URI uri = jar.toUri().resolve(name);
      return "file".equals(uri.getScheme())
          ? Stream.of(Path.of(uri)).filter(Files::isRegularFile)
          : Stream.empty();
    } catch (IllegalArgumentException _) {
      return Stream.empty();
    }
  }

  private Path unpack(OpenJar jar, String library) {
    try (InputStream in = jar.read(library)) {
      if (unpacked.isEmpty()) {
        keepForNow(Files.createTempDirectory("tenure-libraries-"));
      }
      String name = library.substring(library.lastIndexOf('/') + 1);
      Path file = keepForNow(unpacked.getFirst().resolve(unpacked.size() + "-" + name));
      Files.copy(in, file);
      return file;
    } catch (IOException e) {
      throw new ApplicationException(
          "cannot unpack %s from %s into a temporary folder: %s".formatted(library, jar.path(), e),
          e);
    }
  }

  private Path keepForNow(Path path) {
    path.toFile().deleteOnExit();
    unpacked.add(path);
    return path;
  }

  /**
   * Most libraries log through SLF4J, which drops every line unless it finds a provider. An
   * application that brings none gets a copy of the node's, which writes to the node's log.
   */
  private void addLoggerIfNoneIsChosen() {
    if (having("org/slf4j/spi/SLF4JServiceProvider.class").findAny().isPresent()
        && having("META-INF/services/org.slf4j.spi.SLF4JServiceProvider").findAny().isEmpty()) {
      var source = SimpleServiceProvider.class.getProtectionDomain().getCodeSource();
      add(Path.of(URI.create(source.getLocation().toString())));
    }
  }
}
