package io.tenure.loop;

import java.nio.file.Files;
import java.nio.file.Path;

/** An experiment's switches, drawn anew each second. */
public final class Knobs {
  public static volatile int bits = Integer.getInteger("kfixed", 0);

  static {
    Thread.ofPlatform().daemon().start(() -> {
      int fixed = bits;
      while (true) {
        try {
          Thread.sleep(1000 - System.currentTimeMillis() % 1000);
          String[] w = Files.readString(Path.of("/tmp/kbits")).trim().split(" ");
          long i = (System.currentTimeMillis() + 100 - Long.parseLong(w[0])) / 1000;
          bits = fixed | (i >= 0 && i + 1 < w.length ? Integer.parseInt(w[(int) i + 1]) : 0);
        } catch (Exception e) {
          bits = fixed;
        }
      }
    });
  }

  public static boolean on(int k) {
    return (bits >> k & 1) != 0;
  }
}
