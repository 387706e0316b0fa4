package io.tenure.runtime.loading;

import java.io.BufferedInputStream;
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
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * Makes {@code jar:} URLs that read from an {@link OpenJar}. A URL that is resolved against one of
 * them inherits this handler, even if it names another jar. So parsing, comparing and all other
 * jars are left to the JDK's own handler.
 */
final class EntryUrls extends URLStreamHandler {
  private final OpenJar jar;

  /** How the URL of each of the jar's entries begins. */
  private final String root;

  private EntryUrls(OpenJar jar, String root) {
    this.jar = jar;
    this.root = root;
  }

  static URL of(OpenJar jar, Path file, String name) {
    try {
      String root = "jar:" + file.toUri().toURL() + "!/";
      String entry = new URI(null, null, "/" + name, null).toASCIIString().substring(1);
      return URL.of(new URI(root + entry), new EntryUrls(jar, root));
    } catch (URISyntaxException | MalformedURLException e) {
      throw new IllegalArgumentException("no URL can name " + name, e);
    }
  }

  @Override
  protected URLConnection openConnection(URL url) throws IOException {
    return url.toString().startsWith(root) ? new Connection(url) : plain(url).openConnection();
  }

  /** If the text is relative, the URL arrives with the parts of the one that it is relative to. */
  @Override
  protected void parseURL(URL url, String text, int start, int limit) {
    URL parsed = resolve(url.getFile() == null ? null : plain(url), text);
    setURL(url, "jar", "", -1, "", null, parsed.getPath(), parsed.getQuery(), parsed.getRef());
  }

  @Override
  protected int hashCode(URL url) {
    return plain(url).hashCode();
  }

  @Override
  protected boolean sameFile(URL one, URL other) {
    return plain(one).sameFile(other);
  }

  private static URL plain(URL url) {
    return resolve(null, "jar:" + url.getFile());
  }

  @SuppressWarnings("deprecation") // URI cannot resolve a name within a jar.
  private static URL resolve(URL base, String text) {
    try {
      return new URL(base, text);
    } catch (MalformedURLException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private final class Connection extends JarURLConnection {
    Connection(URL url) throws MalformedURLException {
      super(url);
    }

    @Override
    public void connect() throws IOException {
      var _ = getJarEntry();
    }

    @Override
    public InputStream getInputStream() throws IOException {
      return jar.read(getEntryName());
    }

    /** It is null if the URL names the whole jar. */
    @Override
    public JarEntry getJarEntry() throws IOException {
      return getEntryName() == null ? null : jar.entry(getEntryName());
    }

    @Override
    public long getContentLengthLong() {
      try {
        return jar.entry(getEntryName()).getSize();
      } catch (FileNotFoundException _) {
        return -1;
      }
    }

    /** As in the JDK, the first bytes count for more than the name. */
    @Override
    public String getContentType() {
      String type;
      try (var in = new BufferedInputStream(getInputStream())) {
        type = guessContentTypeFromStream(in);
        type = type != null ? type : guessContentTypeFromName(getEntryName());
      } catch (IOException _) {
        type = null;
      }
      return type != null ? type : "content/unknown";
    }

    @Override
    public long getLastModified() {
      return jar.lastModifiedMillis();
    }

    /** The caller gets a file of its own, since libraries that scan a jar close it afterwards. */
    @Override
    public JarFile getJarFile() throws IOException {
      return OpenJar.open(jar.presentPath());
    }
  }
}
