package io.tenure.stalls;

import io.tenure.loop.Stopwatch;
import io.tenure.loop.Stopwatch.Worker;
import java.util.concurrent.Executor;

/**
 * Times a loop that keeps no stopwatch itself, by giving it an empty task now and then. So it also
 * notices a loop that runs but is far behind, or that has been woken and gets no core.
 */
final class Probe {
  private final Executor loop;
  private final Stopwatch waiting = new Stopwatch();

  /** The thread that ran the last probe, or null. A host's loop may move to another. */
  private volatile Worker worker;

  Probe(Executor loop) {
    this.loop = loop;
    loop.execute(this::arrive);
  }

  void sendUnlessUnderWay() {
    if (worker != null && waiting.lap().isEmpty()) {
      waiting.startFor(worker);
      loop.execute(this::arrive);
    }
  }

  private void arrive() {
    waiting.stop();
    worker = Worker.current();
  }
}
