package io.tenure.schedules.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The character of one schedule. As in swarm testing, each leaves out about half the kinds of fault
 * and favours a few: a mix of everything seldom lets any one of them go deep.
 *
 * @param faults each kind appears as often as its weight
 * @param meanGap between the starts of two faults
 * @param usualLength of a fault, which lasts from an eighth of this to twice as long
 * @param mostAtOnce how many faults may overlap
 * @param focusPercent how often a victim is taken from one chosen group, and not from all nodes
 * @param ambushPercent how often a fault strikes just after an election, a move or a transfer began
 * @param reversalPercent how often the faults change sides: see {@link Nemesis}
 */
record FaultMix(
    List<Fault> faults,
    Duration meanGap,
    Duration usualLength,
    int mostAtOnce,
    int focusPercent,
    int ambushPercent,
    int reversalPercent) {
  private static final int FEWEST_KINDS = 3;

  /** For going beyond the fault model: disks that forget, thick and fast. */
  static final FaultMix AMNESIA =
      new FaultMix(
          List.of(Fault.OLD_DISK), Duration.ofSeconds(1), Duration.ofSeconds(4), 10, 90, 0, 50);

  static FaultMix draw(Dice dice) {
    List<Fault> faults = new ArrayList<>();
    while (faults.stream().distinct().count() < FEWEST_KINDS
        || faults.stream().noneMatch(Fault::disablesANode)) {
      faults.clear();
      for (Fault fault : Fault.values()) {
        // Moves are the subject, so most schedules have drains.
        if (dice.percent(fault == Fault.DRAIN ? 85 : 45)) {
          int weight = dice.anyOf(List.of(1, 2, 4)) * (fault == Fault.DRAIN ? 2 : 1);
          faults.addAll(Collections.nCopies(weight, fault));
        }
      }
    }
    return new FaultMix(
        faults,
        Duration.ofSeconds(dice.anyOf(List.of(1, 2, 3, 6))),
        Duration.ofSeconds(dice.anyOf(List.of(4, 16, 48, 120))),
        dice.anyOf(List.of(2, 3, 4, 6, 10)),
        dice.anyOf(List.of(0, 60, 90)),
        dice.anyOf(List.of(0, 30, 70)),
        dice.anyOf(List.of(0, 4, 4, 8, 16)));
  }
}
