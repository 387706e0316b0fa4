package io.tenure.app;

import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;

/**
 * Loads the user's classes through the {@link Weaver}. They see the JDK, the API and Jackson, but
 * nothing else of the server, so they may bring any version of any other library.
 */
final class JarLoader extends URLClassLoader {
  private static final List<String> SHARED_PACKAGES =
      List.of("io.tenure.api.", "tools.jackson.", "com.fasterxml.jackson.annotation.");

  static {
    // A turn that is stopped or slowed while it loads a class must not hold up all other loading.
    registerAsParallelCapable();
  }

  JarLoader(List<Path> jars) {
    super("app", jars.stream().map(JarLoader::url).toArray(URL[]::new), getPlatformClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (name.equals(StopCheck.class.getName())) {
      return StopCheck.class;
    }
    if (SHARED_PACKAGES.stream().anyMatch(name::startsWith)) {
      try {
        return JarLoader.class.getClassLoader().loadClass(name);
      } catch (ClassNotFoundException _) {
        // It may be one of Jackson's add-ons, which the user brings.
      }
    }
    return super.loadClass(name, resolve);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] woven = Weaver.weave(in.readAllBytes());
      return defineClass(name, woven, 0, woven.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    } catch (IllegalArgumentException e) {
      throw new LinkageError("cannot add stop checks to " + name + ": " + e.getMessage(), e);
    }
  }

  private static URL url(Path jar) {
    try {
      return jar.toUri().toURL();
    } catch (MalformedURLException e) {
      throw new ApplicationException("there is no jar at " + jar, e);
    }
  }
}
