package io.tenure.host.object;

import io.tenure.host.state.IntrusiveList;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The runners of a tenancy's objects that are not at rest. Most objects rest again after one call,
 * so a runner then serves the next object, while it is still in the processor's cache.
 */
public final class Runners {
  private static final int MOST_SPARE = 256;

  private final Tenancy tenancy;
  private final IntrusiveList<TurnRunner> inUse = new IntrusiveList<>();
  private final ArrayDeque<TurnRunner> spare = new ArrayDeque<>();

  Runners(Tenancy tenancy) {
    this.tenancy = tenancy;
  }

  /** The objects that have a runner just now. */
  public List<Activation> activations() {
    return inUse.toList().stream().map(runner -> runner.activation).toList();
  }

  public int count() {
    return inUse.size();
  }

  /** The live object is null until the claim has been granted. */
  TurnRunner takeFor(Activation activation, LiveObject live) {
    TurnRunner runner = spare.isEmpty() ? new TurnRunner(tenancy) : spare.removeLast();
    runner.begin(activation, live);
    inUse.take(runner);
    return runner;
  }

  /** For one that nothing else refers to. */
  void keepSpare(TurnRunner runner) {
    if (spare.size() < MOST_SPARE) {
      spare.addLast(runner);
    }
  }
}
