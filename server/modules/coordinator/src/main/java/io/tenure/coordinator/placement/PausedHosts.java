package io.tenure.coordinator.placement;

import io.tenure.cluster.Layout;
import io.tenure.wire.Group;
import io.tenure.wire.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the hosts of one region that keep up, but whose calls wait far longer for the process to
 * run than their neighbours' do, as when a hypervisor takes the machine away again and again.
 *
 * <p>Stolen time often wanders from machine to machine, and then no move pays for itself. So each
 * spell that ends soon after it was recognised doubles the time that the next must last. See
 * journal/lateness.md.
 */
final class PausedHosts {
  /** How much longer than twice its neighbours' a host's mean wait must be. */
  private static final int LEAST_EXCESS_MICROS = 2000;

  // These count the seconds in which it was paused, less those in which it was not.
  private static final int SHORTEST_PROOF = 8;
  private static final int LONGEST_PROOF = 256;

  /** Objects take some twenty seconds to go, and as long to come back. */
  private static final int SAMPLES_THAT_REPAY_A_MOVE = 60;

  private static final int CALM_SAMPLES_TO_HALVE_PROOF = 900;

  private static final class Spell {
    int evidence;

    /** 0 until it has been recognised. */
    int samples;
  }

  private final Map<String, Spell> spells = new HashMap<>();
  private int proof = SHORTEST_PROOF;
  private int calmSamples;

  boolean isPaused(String host) {
    Spell spell = spells.get(host);
    return spell != null && spell.samples > 0;
  }

  /** Whether it is paused, or may soon be found to be. */
  boolean isSuspect(String host) {
    Spell spell = spells.get(host);
    return isPaused(host) || (spell != null && spell.evidence >= SHORTEST_PROOF / 2);
  }

  /** Takes the reports of the region's hosts, once a second. */
  void note(List<Report> region, Layout layout) {
    List<Integer> waits = region.stream().map(PausedHosts::microsOf).sorted().toList();
    spells.keySet().retainAll(region.stream().map(PausedHosts::idOf).toList());
    for (Report host : region) {
      long usualMicros = waits.get((waits.size() - 1) / 2);
      long excessMicros = microsOf(host) - 2 * usualMicros;
      // Without its objects it has less to do, so it must do clearly better to get them back.
      int leastMicros = isPaused(idOf(host)) ? LEAST_EXCESS_MICROS / 2 : LEAST_EXCESS_MICROS;
      note(idOf(host), excessMicros > leastMicros && !isFirstToLead(idOf(host), layout));
    }
    calmSamples++;
    if (calmSamples >= CALM_SAMPLES_TO_HALVE_PROOF) {
      calmSamples = 0;
      proof = Math.max(proof / 2, SHORTEST_PROOF);
    }
  }

  private void note(String host, boolean isLate) {
    Spell spell = isLate ? spells.computeIfAbsent(host, _ -> new Spell()) : spells.get(host);
    if (spell == null) {
      return;
    }
    spell.evidence += isLate ? 1 : -1;
    if (spell.samples > 0 || spell.evidence >= proof) {
      spell.samples++;
      spell.evidence = Math.min(spell.evidence, SHORTEST_PROOF);
    }
    if (spell.evidence == 0) {
      spells.remove(host);
      if (spell.samples > 0 && spell.samples < SAMPLES_THAT_REPAY_A_MOVE) {
        proof = Math.min(2 * proof, LONGEST_PROOF);
        calmSamples = 0;
      }
    }
  }

  /** Its objects' writes would still pass the machine, and meet the same pauses there. */
  private static boolean isFirstToLead(String host, Layout layout) {
    return layout.groups(Group.Kind.SHARD).stream()
        .anyMatch(shard -> shard.getMembersList().indexOf(host) == 0);
  }

  private static int microsOf(Report host) {
    return Math.max(0, host.getVitals().getPausedMicros());
  }

  private static String idOf(Report host) {
    return host.getNode().getId();
  }
}
