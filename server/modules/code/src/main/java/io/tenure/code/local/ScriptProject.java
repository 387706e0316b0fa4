package io.tenure.code.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.code.CodeRefused;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** The folder of a TypeScript project, which {@code dev} and {@code deploy} take like a jar. */
public final class ScriptProject {
  private static final String OUTPUT = "dist/objects.zip";

  /** The shell's status for a command that it cannot find. */
  private static final int NOT_FOUND = 127;

  private ScriptProject() {}

  public static boolean isOne(Path path) {
    return Files.isRegularFile(path.resolve("package.json"));
  }

  /** The file that a project's build makes. Any other path stands for itself. */
  public static Path outputOf(Path path) {
    return isOne(path) ? path.resolve(OUTPUT) : path;
  }

  /**
   * Builds each project among the paths, so that nobody deploys what is left of an earlier build.
   *
   * @return the paths, with each project's output in its place
   * @throws CodeRefused if a build fails
   */
  public static List<Path> buildAll(List<Path> paths) {
    for (Path path : paths) {
      if (isOne(path)) {
        build(path);
      } else if (Files.isDirectory(path)) {
        throw new CodeRefused(
            path + " is neither a jar nor a TypeScript project, since it has no package.json");
      }
    }
    return paths.stream().map(ScriptProject::outputOf).toList();
  }

  private static void build(Path folder) {
    try {
      Process npm =
          new ProcessBuilder("npm", "run", "--loglevel=error", "build")
              .directory(folder.toFile())
              .redirectErrorStream(true)
              .start();
      npm.getOutputStream().close();
      String output = new String(npm.getInputStream().readAllBytes(), UTF_8);
      if (npm.waitFor() != 0) {
        // npm begins by repeating the script, in lines that start with ">".
        throw new CodeRefused(
            "npm run build fails in %s%s\n%s"
                .formatted(
                    folder,
                    npm.exitValue() == NOT_FOUND ? ". Run npm install there first." : ":",
                    output.replaceFirst("\\A(\\s*>.*\n)*", "").strip()));
      }
    } catch (IOException e) {
      throw new CodeRefused("building " + folder + " needs Node 20 or later, with npm", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CodeRefused("the build of " + folder + " was interrupted", e);
    }
    if (!Files.isRegularFile(outputOf(folder))) {
      throw new CodeRefused(
          "npm run build has made no %s; it must run tenure-objects build"
              .formatted(outputOf(folder)));
    }
  }

  /** Changes whenever a file changes from which the project may be built. */
  public static SortedSet<String> sourceStamps(Path folder) throws IOException {
    var stamps = new TreeSet<String>();
    Path real = folder.toRealPath();
    Files.walkFileTree(
        real,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path inner, BasicFileAttributes attributes) {
            boolean hasNoSources =
                String.valueOf(inner.getFileName()).matches("node_modules|dist|\\..*")
                    || Files.exists(inner.resolve("cluster.json"));
            return hasNoSources && !inner.equals(real)
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (file.getFileName()
                .toString()
                .matches("[^.].*\\.([cm]?[jt]sx?|json|sql|wasm|txt)")) {
              stamps.add(file + " " + attributes.size() + " " + attributes.lastModifiedTime());
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException unreadable) {
            return FileVisitResult.CONTINUE;
          }
        });
    return stamps;
  }
}
