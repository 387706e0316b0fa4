package io.tenure.runtime.loading;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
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
  private final Path path;
  private final JarFile file;
  private final Manifest manifest;
  private final CodeSource source;
  private final URLStreamHandler handler =
      new URLStreamHandler() {
        @Override
        protected URLConnection openConnection(URL url) throws IOException {
          return new Connection(url);
        }
      };

  OpenJar(Path path) throws IOException {
    this.path = path;
    this.file = open(path);
    this.manifest = Objects.requireNonNullElseGet(file.getManifest(), Manifest::new);
    this.source = new CodeSource(path.toUri().toURL(), (CodeSigner[]) null);
  }

  private static JarFile open(Path path) throws IOException {
    return new JarFile(path.toFile(), /* verify= */ false, ZipFile.OPEN_READ, Runtime.version());
  }

  Path path() {
    return path;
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

  private JarEntry entry(String name) throws FileNotFoundException {
    JarEntry entry = name == null ? null : file.getJarEntry(name);
    if (entry == null) {
      throw new FileNotFoundException(name + " is not in " + path);
    }
    return entry;
  }

  /** An ordinary {@code jar:} URL, except that it reads from the file that is open already. */
  URL urlOf(String name) {
    try {
      String entry = new URI(null, null, "/" + name, null).toASCIIString();
      return URL.of(new URI("jar:" + source.getLocation() + "!" + entry), handler);
    } catch (URISyntaxException | MalformedURLException e) {
      throw new IllegalArgumentException("no URL can name " + name, e);
    }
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

  private final class Connection extends JarURLConnection {
    Connection(URL url) throws MalformedURLException {
      super(url);
    }

    @Override
    public void connect() throws IOException {
      entry(getEntryName());
    }

    @Override
    public InputStream getInputStream() throws IOException {
      return read(getEntryName());
    }

    @Override
    public JarEntry getJarEntry() throws IOException {
      return entry(getEntryName());
    }

    @Override
    public long getContentLengthLong() {
      try {
        return entry(getEntryName()).getSize();
      } catch (FileNotFoundException _) {
        return -1;
      }
    }

    /** The caller gets a file of its own, since libraries that scan a jar close it afterwards. */
    @Override
    public JarFile getJarFile() throws IOException {
      return open(path);
    }
  }
}
