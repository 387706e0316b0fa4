package io.tenure.runtime.scheduling;

import java.util.concurrent.CompletableFuture;

/** Lets tests in other packages see what the watchdog would hold against a turn. */
public final class Charges {
  private Charges() {}

  public static long bytesFor(Runnable code) {
    return CompletableFuture.supplyAsync(
            () -> {
              code.run();
              return TurnThread.current().chargedBytes();
            },
            task -> new TurnThread("turn", task).start())
        .join();
  }
}
