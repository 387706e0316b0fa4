package io.tenure.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** Packs classes that were compiled with the tests into a jar, for a node to load. */
public final class TestJars {
  private TestJars() {}

  public static Path write(Path jar, Map<String, String> attributes, Class<?>... classes)
      throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.forEach(manifest.getMainAttributes()::putValue);
    try (var out = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
      for (Class<?> topLevel : classes) {
        for (Class<?> member : topLevel.getNestMembers()) {
          String path = member.getName().replace('.', '/') + ".class";
          out.putNextEntry(new JarEntry(path));
          try (var in = member.getResourceAsStream("/" + path)) {
            in.transferTo(out);
          }
        }
      }
    }
    return jar;
  }
}
