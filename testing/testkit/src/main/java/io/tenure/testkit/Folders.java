package io.tenure.testkit;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;

/** Folders for tests to work in. */
public final class Folders {
  private Folders() {}

  /** Makes the folder if need be, and leaves it empty. */
  public static Path emptied(Path folder) {
    Unchecked.run(
        () -> {
          Files.createDirectories(folder);
          try (var paths = Files.walk(folder)) {
            for (Path each : paths.skip(1).sorted(Comparator.reverseOrder()).toList()) {
              Files.delete(each);
            }
          }
        });
    return folder;
  }
}
