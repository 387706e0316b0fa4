package io.tenure.runtime.loading;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.runtime.ApplicationException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import java.util.zip.ZipFile;

/** A short name for what a set of jars contains, by which operators can tell two versions apart. */
public final class JarDigest {
  private JarDigest() {}

  /** The same files give the same digest, whenever and wherever they were packed. */
  public static String of(List<Path> jars) {
    var files = new TreeSet<String>();
    for (Path jar : jars) {
      try (var zip = new ZipFile(jar.toFile())) {
        zip.stream()
            .filter(entry -> !entry.isDirectory() && !describesTheBuild(entry.getName()))
            .forEach(entry -> files.add(entry.getName() + " " + entry.getCrc()));
      } catch (IOException e) {
        throw new ApplicationException("cannot read " + jar + " as a jar: " + e.getMessage());
      }
    }
    var digest = new CRC32C();
    digest.update(String.join("\n", files).getBytes(UTF_8));
    return HexFormat.of().toHexDigits((int) digest.getValue());
  }

  private static boolean describesTheBuild(String name) {
    return name.equals("META-INF/MANIFEST.MF") || name.startsWith("META-INF/maven/");
  }
}
