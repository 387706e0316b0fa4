package io.tenure.loop;

import java.nio.file.Files;
import java.nio.file.Path;

/** Switches for an experiment, read from the file that TENURE_KNOBS names. */
public final class Knobs {
  public static volatile int inFlight, lazyMillis, overwrite, noSync, eagerHosts, gatherMicros, lazyLeader;

  static {
    Thread.ofPlatform().daemon().start(() -> {
      while (System.getenv("TENURE_KNOBS") != null) {
        try {
          Thread.sleep(100);
          int[] v = java.util.Arrays.stream(Files.readString(Path.of(System.getenv("TENURE_KNOBS"))).trim().split(" ")).mapToInt(Integer::parseInt).toArray();
          inFlight = v[0]; lazyMillis = v[1]; overwrite = v[2]; noSync = v[3]; eagerHosts = v[4]; gatherMicros = v[5]; lazyLeader = v[6];
        } catch (Exception _) {
          // Not written yet.
        }
      }
    });
  }
}
