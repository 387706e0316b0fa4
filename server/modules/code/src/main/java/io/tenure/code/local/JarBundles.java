package io.tenure.code.local;

import com.google.protobuf.ByteString;
import io.tenure.code.Bundles;
import io.tenure.code.CodeRefused;
import io.tenure.runtime.loading.ClassPath;
import io.tenure.wire.Bundle;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** Packs jars into a bundle, and unpacks them again. A single jar is its own bundle. */
public final class JarBundles {
  /** A bundle and its bytes. */
  public record Packed(Bundle bundle, ByteString content) {}

  /** With this in every entry, the same jars always give the same bundle. */
  private static final LocalDateTime NO_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

  private JarBundles() {}

  /** Adds the files that manifests name, since those would not lie beside a copy or a bundle. */
  public static List<Path> withLibraries(List<Path> jars) {
    Set<Path> all = new LinkedHashSet<>();
    jars.forEach(jar -> addWithLibraries(jar, all));
    return List.copyOf(all);
  }

  private static void addWithLibraries(Path jar, Set<Path> all) {
    try {
      if (all.add(jar)) {
        ClassPath.filesNamedBy(jar).forEach(library -> addWithLibraries(library, all));
      }
    } catch (IOException _) {
      // The hosts will say what is wrong with this file.
    }
  }

  public static Packed pack(List<Path> jars) throws IOException {
    long bytes = 0;
    for (Path jar : jars) {
      if (!Files.isRegularFile(jar)) {
        throw new CodeRefused("there is no jar at " + jar);
      }
      bytes += Files.size(jar);
    }
    if (bytes > Bundles.MOST_BYTES) {
      throw new CodeRefused(
          "%s would take %d bytes, and a bundle may have %d MiB at most"
              .formatted(jars, bytes, Bundles.MOST_BYTES >> 20));
    }
    ByteString.Output content = ByteString.newOutput();
    if (jars.size() == 1) {
      Files.copy(jars.getFirst(), content);
    } else {
      try (var archive = new ZipOutputStream(content)) {
        for (int i = 0; i < jars.size(); i++) {
          var entry = new ZipEntry(i + ".jar");
          entry.setTimeLocal(NO_TIME);
          archive.putNextEntry(entry);
          Files.copy(jars.get(i), archive);
        }
      }
    }
    ByteString packed = content.toByteString();
    return new Packed(
        Bundles.describe(jars.size() == 1 ? Bundle.Kind.JAR : Bundle.Kind.JARS, packed), packed);
  }

  /** Puts the jars of an archive beside it. The entries' own names are not used. */
  static List<Path> unpack(Path archive) throws IOException {
    List<Path> jars = new ArrayList<>();
    try (var entries = new ZipInputStream(new BufferedInputStream(Files.newInputStream(archive)))) {
      while (entries.getNextEntry() != null) {
        jars.add(archive.resolveSibling(jars.size() + ".jar"));
        Files.copy(entries, jars.getLast(), StandardCopyOption.REPLACE_EXISTING);
      }
    }
    return jars;
  }
}
