package io.tenure.schedules.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The character of one schedule. As in swarm testing, each leaves out most kinds of fault and
 * favours a few: a mix of everything seldom lets any one of them go deep.
 *
 * @param faults each kind appears as often as its weight
 * @param meanGap between the starts of two faults
 * @param usualLength of a fault, which lasts from an eighth of this to twice as long
 * @param mostAtOnce how many faults may overlap
 * @param focusPercent how often a victim is taken from one chosen group, and not from all nodes
 * @param ambushPercent how often a fault strikes just after an election, a move or a transfer began
 * @param reversalPercent how often the faults change sides: see {@link Nemesis}
 * @param hasHandicaps whether slow links, a heavy load or short pauses last the whole round
 */
record FaultMix(
    List<Fault> faults,
    Duration meanGap,
    Duration usualLength,
    int mostAtOnce,
    int focusPercent,
    int ambushPercent,
    int reversalPercent,
    boolean hasHandicaps) {
  private static final int FEWEST_KINDS = 3;

  private static List<Fault> drawKinds(Dice dice) {
    List<Fault> faults = new ArrayList<>();
    while (faults.stream().distinct().count() < FEWEST_KINDS
        || faults.stream().noneMatch(Fault::disablesANode)) {
      faults.clear();
      int usualPercent = dice.anyOf(List.of(15, 30, 50));
      for (Fault fault : Fault.values()) {
        // Moves are the subject, so most schedules have drains.
        if (dice.percent(fault == Fault.DRAIN ? 85 : usualPercent)) {
          int weight = dice.anyOf(List.of(1, 2, 4)) * (fault == Fault.DRAIN ? 2 : 1);
          faults.addAll(Collections.nCopies(weight, fault));
        }
      }
    }
    return faults;
  }

  static FaultMix draw(Dice dice, Rules rules) {
    List<Fault> faults = rules.faults().isEmpty() ? drawKinds(dice) : rules.faults();
    boolean hasHandicaps = rules.faults().isEmpty() && dice.percent(20);
    // What a handicap does shows only in long stretches with no other fault.
    List<Integer> gapsSeconds = hasHandicaps ? List.of(3, 20, 60) : List.of(1, 2, 3, 6);
    return new FaultMix(
        faults,
        Duration.ofSeconds(dice.anyOf(gapsSeconds)),
        Duration.ofSeconds(dice.anyOf(List.of(4, 16, 48, 120))),
        dice.anyOf(List.of(2, 3, 4, 6, 10)),
        dice.anyOf(List.of(0, 60, 90)),
        dice.anyOf(List.of(0, 30, 70)),
        dice.anyOf(List.of(0, 4, 4, 8, 16)),
        hasHandicaps);
  }
}
