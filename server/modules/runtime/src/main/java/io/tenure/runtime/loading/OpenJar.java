package io.tenure.runtime.loading;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.List;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.ZipFile;

/**
 * One jar of an application. It stays open for as long as it is reachable, so its classes and
 * resources stay the same even if the file is replaced or deleted.
 *
 * <p>A multi-release jar gives the entries for this JVM's version. Signatures are not checked,
 * since a host grants nothing by them, and a build that merges jars leaves them invalid.
 */
final class OpenJar {
  /** Gives the jar's file. If that is a temporary one and has been deleted, it makes another. */
  interface Origin {
    Path file() throws IOException;
  }

  private final Origin origin;
  private final Path path;
  private final JarFile file;
  private final Manifest manifest;
  private final CodeSource source;
  private final long lastModifiedMillis;

  OpenJar(Origin origin) throws IOException {
    this.origin = origin;
    this.path = origin.file();
    this.file = open(path);
    this.lastModifiedMillis = path.toFile().lastModified();
    this.manifest = Objects.requireNonNullElseGet(file.getManifest(), Manifest::new);
    this.source = new CodeSource(path.toUri().toURL(), (CodeSigner[]) null);
  }

  static JarFile open(Path path) throws IOException {
    return new JarFile(path.toFile(), /* verify= */ false, ZipFile.OPEN_READ, Runtime.version());
  }

  Path path() {
    return path;
  }

  /** Where a library can open this jar now. Systems delete temporary files after some days. */
  Path presentPath() {
    try {
      return Files.exists(path) ? path : origin.file();
    } catch (IOException _) {
      // The entries can still be read from the file that is open.
      return path;
    }
  }

  long lastModifiedMillis() {
    return lastModifiedMillis;
  }

  CodeSource source() {
    return source;
  }

  Stream<JarEntry> entries() {
    return file.stream();
  }

  boolean has(String name) {
    return file.getJarEntry(name) != null;
  }

  InputStream read(String name) throws IOException {
    return file.getInputStream(entry(name));
  }

  JarEntry entry(String name) throws FileNotFoundException {
    JarEntry entry = name == null ? null : file.getJarEntry(name);
    if (entry == null) {
      throw new FileNotFoundException(name + " is not in " + path);
    }
    return entry;
  }

  /** An ordinary {@code jar:} URL, except that it reads from the file that is open already. */
  URL urlOf(String name) {
    return EntryUrls.of(this, presentPath(), name);
  }

  List<String> manifestClassPath() {
    String names = manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
    return names == null || names.isBlank() ? List.of() : List.of(names.strip().split("\\s+", -1));
  }

  /** What the manifest says about this package, or else about the whole jar. It may be null. */
  String attribute(String packageName, Attributes.Name name) {
    Attributes own = manifest.getAttributes(packageName.replace('.', '/') + "/");
    return (own != null && own.containsKey(name) ? own : manifest.getMainAttributes())
        .getValue(name);
  }
}
