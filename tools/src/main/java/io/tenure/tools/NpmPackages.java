package io.tenure.tools;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tenure's npm packages, which are on no registry. A TypeScript project gets its own copies. */
final class NpmPackages {
  private NpmPackages() {}

  /** A release has them packed already, and a checkout packs them now. */
  static void writeTo(Path folder, Path root) throws IOException {
    boolean isRelease = Files.exists(root.resolve("RELEASE"));
    if (!isRelease) {
      pack(root, folder);
    }
    Files.createDirectories(folder);
    try (DirectoryStream<Path> packed =
        Files.newDirectoryStream(isRelease ? root.resolve("npm") : folder, "tenure-*-[0-9]*.tgz")) {
      for (Path each : packed) {
        String name = each.getFileName().toString().replaceFirst("-\\d.*", ".tgz");
        Files.write(folder.resolve(name), Files.readAllBytes(each));
        if (!isRelease) {
          Files.delete(each);
        }
      }
    }
  }

  private static void pack(Path root, Path folder) throws IOException {
    Process packing =
        new ProcessBuilder(root.resolve("deploy/pack-npm").toString(), folder.toString())
            .inheritIO()
            .start();
    if (packing.onExit().join().exitValue() != 0) {
      throw new IOException("Tenure's npm packages could not be packed");
    }
  }
}
