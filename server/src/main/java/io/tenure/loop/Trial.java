package io.tenure.loop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/** Switches for an experiment, read from the bits of a number in a file. */
public final class Trial {
  private static volatile int bits;

  static {
    String file = System.getenv("TENURE_TRIAL");
    if (file != null) {
      Thread.ofPlatform().name("trial").daemon().start(() -> follow(Path.of(file)));
    }
  }

  private Trial() {}

  public static boolean isOn(int bit) {
    return (bits >> bit & 1) == 1;
  }

  private static void follow(Path file) {
    while (true) {
      try {
        bits = Integer.parseInt(Files.readString(file));
      } catch (IOException | NumberFormatException _) {
        // It is being written.
      }
      LockSupport.parkNanos(20_000_000);
    }
  }
}
