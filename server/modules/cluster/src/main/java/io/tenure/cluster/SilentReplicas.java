package io.tenure.cluster;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The nodes that a {@link GroupClient} passes over when any replica can answer. One that lookups
 * keep passing over gets a copy of one now and then, and is used again once it answers that. So no
 * caller has to wait in order to find out that a node is still gone.
 */
final class SilentReplicas {
  private static final long FORGOTTEN_AFTER_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long PROBE_EVERY_NANOS = Duration.ofSeconds(1).toNanos();

  private record Probe(long question, long sentNanos) {}

  private final Map<String, Long> silentNanos = new HashMap<>();
  private final Map<String, Long> answeredNanos = new HashMap<>();
  private final Map<String, Probe> probes = new HashMap<>();

  boolean contains(String node) {
    return silentNanos.containsKey(node);
  }

  void add(String node, long nowNanos) {
    silentNanos.put(node, nowNanos);
  }

  void answeredLookup(String node, long nowNanos) {
    answeredNanos.put(node, nowNanos);
  }

  /** A node that is working through a queue of lookups is late, but not silent. */
  boolean hasAnsweredSince(String node, long nanos) {
    Long lastNanos = answeredNanos.get(node);
    return lastNanos != null && lastNanos - nanos > 0;
  }

  /** For a silent node. Returns whether to send it a question with this id. */
  boolean tryToProbe(String node, long question, long nowNanos) {
    Probe last = probes.get(node);
    boolean isDue = last == null || nowNanos - last.sentNanos() >= PROBE_EVERY_NANOS;
    if (isDue) {
      probes.put(node, new Probe(question, nowNanos));
      add(node, nowNanos);
    }
    return isDue;
  }

  /** Takes the id of an answer that nobody is waiting for. */
  void answered(long question) {
    probes.forEach(
        (node, probe) -> {
          if (probe.question() == question) {
            silentNanos.remove(node);
          }
        });
  }

  void forgetOld(long nowNanos) {
    silentNanos.values().removeIf(nanos -> nowNanos - nanos > FORGOTTEN_AFTER_NANOS);
    answeredNanos.values().removeIf(nanos -> nowNanos - nanos > FORGOTTEN_AFTER_NANOS);
    probes.values().removeIf(probe -> nowNanos - probe.sentNanos() > FORGOTTEN_AFTER_NANOS);
  }
}
