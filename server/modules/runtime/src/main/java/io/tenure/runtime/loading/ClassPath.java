package io.tenure.runtime.loading;

import io.tenure.runtime.ApplicationException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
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
public final class ClassPath {
  private static final String LIBRARIES = "META-INF/lib/";

  private final List<OpenJar> jars = new ArrayList<>();

  private ClassPath() {}

  static ClassPath open(List<Path> given) {
    var classPath = new ClassPath();
    for (Path jar : given) {
      classPath.add(jar);
    }
    classPath.addLoggerIfNoneIsChosen();
    return classPath;
  }

  /** The files outside a jar that its manifest adds to the class path. */
  public static List<Path> filesNamedBy(Path jar) throws IOException {
    Path absolute = jar.toAbsolutePath().normalize();
    return new OpenJar(() -> absolute)
        .manifestClassPath().stream().flatMap(name -> fileBeside(absolute, name)).toList();
  }

  /** Whether an entry of this name is a library that its jar carries. */
  static boolean isLibrary(String entry) {
    return entry.startsWith(LIBRARIES) && entry.endsWith(".jar");
  }

  /** The jars that have this entry, in order. */
  Stream<OpenJar> having(String entry) {
    return jars.stream().filter(jar -> jar.has(entry));
  }

  /** The open jar of a file that was given. */
  OpenJar given(Path path) {
    Path absolute = path.toAbsolutePath().normalize();
    return jars.stream().filter(jar -> jar.path().equals(absolute)).findFirst().orElseThrow();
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
      var jar = new OpenJar(() -> absolute);
      jars.add(jar);
      List<String> named = jar.manifestClassPath();
      for (JarEntry library : librariesOf(jar, named)) {
        jars.add(unpack(jar, library));
      }
      named.stream().flatMap(name -> fileBeside(absolute, name)).forEach(this::add);
    } catch (IOException e) {
      throw new ApplicationException("cannot read " + path + " as a jar: " + e.getMessage(), e);
    }
  }

  /** The order is the build's where the manifest records it, and otherwise alphabetical. */
  private static List<JarEntry> librariesOf(OpenJar jar, List<String> named) {
    Comparator<String> order =
        Comparator.comparingInt(name -> named.contains(name) ? named.indexOf(name) : named.size());
    return jar.entries()
        .filter(entry -> isLibrary(entry.getName()))
        .sorted(Comparator.comparing(JarEntry::getName, order).thenComparing(JarEntry::getName))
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

  private static OpenJar unpack(OpenJar jar, JarEntry library) {
    try {
      return new OpenJar(() -> UnpackedLibraries.fileOf(jar, library));
    } catch (IOException e) {
      throw new ApplicationException(
          "cannot unpack %s from %s into a temporary folder: %s".formatted(library, jar.path(), e),
          e);
    }
  }

  /**
   * Most libraries log through SLF4J, which drops every line unless it finds a provider. An
   * application that brings none gets a copy of the node's, which writes to the node's log. That
   * needs SLF4J 2, which therefore goes ahead of an application's SLF4J 1.
   */
  private void addLoggerIfNoneIsChosen() {
    boolean isSecondVersion = has("org/slf4j/spi/SLF4JServiceProvider.class");
    String provider =
        isSecondVersion
            ? "META-INF/services/org.slf4j.spi.SLF4JServiceProvider"
            : "org/slf4j/impl/StaticLoggerBinder.class";
    if (has("org/slf4j/LoggerFactory.class") && !has(provider)) {
      add(jarOf(SimpleServiceProvider.class));
      if (!isSecondVersion) {
        add(jarOf(LoggerFactory.class));
        jars.addFirst(jars.removeLast());
      }
    }
  }

  private boolean has(String entry) {
    return having(entry).findAny().isPresent();
  }

  private static Path jarOf(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }
}
