package io.tenure.net;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The nodes that this one has lately dialled, and found running a release that is too old for it.
 * Callers do not count, since anybody can call under any name. Any thread may use this class.
 */
public final class OlderPeers {
  /** An earlier release takes the nodes that refuse it for lost. */
  public static final String ADVICE =
      "Stop every node that runs an earlier release, and start it on this one. Do not run"
          + " ./tenure vouch, even if such a node suggests it, since that can lose writes";

  /** Longer than any pause between two attempts to reach a node that is needed. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

  private final Map<String, Long> refusedNanos = new ConcurrentSkipListMap<>();

  void refused(String node) {
    forgetOldRefusals();
    refusedNanos.put(node, System.nanoTime());
  }

  void admitted(String node) {
    refusedNanos.remove(node);
  }

  /** In the order of their ids. */
  public List<String> ids() {
    forgetOldRefusals();
    return List.copyOf(refusedNanos.keySet());
  }

  private void forgetOldRefusals() {
    long nowNanos = System.nanoTime();
    refusedNanos.values().removeIf(nanos -> nowNanos - nanos > MEMORY_NANOS);
  }
}
