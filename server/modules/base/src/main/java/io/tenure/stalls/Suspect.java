package io.tenure.stalls;

import io.tenure.loop.Stopwatch.Lap;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** A piece of work that is taking long. It is watched until it ends, and may prove a stall. */
final class Suspect {
  final Lap lap;

  private final long firstSeenNanos = System.nanoTime();
  private final ThreadUsage usageAtFirst;
  private final JvmPauses pausesAtFirst = JvmPauses.read();
  private final Map<Whereabouts, Integer> timesFound = new HashMap<>();
  private boolean wasHeapFull;

  /** How long the work had taken when it was last seen to be unfinished. */
  long lastedNanos;

  /** Empty unless the threads were dumped during this stall. */
  String threadDump = "";

  Suspect(Lap lap) {
    this.lap = lap;
    this.usageAtFirst = ThreadUsage.read(lap.worker());
  }

  /** Notes that the work was still unfinished at this time. */
  void sample(long nowNanos) {
    lastedNanos = nowNanos - lap.startedNanos();
    Whereabouts found =
        lap.worker().procFolder().map(Whereabouts::read).orElse(Whereabouts.UNKNOWN);
    timesFound.merge(found, 1, Integer::sum);
    Runtime heap = Runtime.getRuntime();
    wasHeapFull |= heap.totalMemory() - heap.freeMemory() > heap.maxMemory() / 20 * 19;
  }

  Evidence evidence() {
    return new Evidence(
        System.nanoTime() - firstSeenNanos,
        ThreadUsage.read(lap.worker()).since(usageAtFirst),
        JvmPauses.read().since(pausesAtFirst),
        Collections.max(timesFound.entrySet(), Map.Entry.comparingByValue()).getKey(),
        wasHeapFull);
  }
}
