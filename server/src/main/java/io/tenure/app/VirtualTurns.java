package io.tenure.app;

import io.tenure.loop.Loop;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A virtual thread for each turn. It is here to be measured, and has no time limit. */
public record VirtualTurns(Loop loop) implements Turns {
  @Override
  public void run(
      String kind, Supplier<Outcome> code, Consumer<Outcome> finished, Runnable abandoned) {
    Thread.startVirtualThread(
        () -> {
          Outcome outcome = code.get();
          loop.execute(() -> finished.accept(outcome));
        });
  }
}
