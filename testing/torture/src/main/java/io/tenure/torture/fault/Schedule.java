package io.tenure.torture.fault;

import io.tenure.torture.cluster.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Which faults a run injects, in which order. */
public final class Schedule {
  private Schedule() {}

  /**
   * No kind comes twice before all have come once, and every other run ends by losing a region.
   * Every other run also gets one fault more, which crosses moves with a disk that forgets.
   */
  public static List<Fault> draw(Layout layout, int count, RandomGenerator random) {
    List<Fault> faults = new ArrayList<>();
    while (faults.size() < count) {
      var round =
          new ArrayList<>(
              Stream.of(Fault.values())
                  .filter(fault -> fault.suits(layout) && !fault.endsTheRun())
                  .filter(
                      fault ->
                          !fault.bringsCrowd() && !fault.isPlanned() && !fault.bringsNewcomer())
                  .filter(fault -> fault != Fault.LOSE_STORE || faults.isEmpty())
                  .toList());
      Collections.shuffle(round, random);
      faults.addAll(round.subList(0, Math.min(round.size(), count - faults.size())));
    }
    if (count > 1 && random.nextBoolean()) {
      faults.set(count - 1, random.nextBoolean() ? Fault.LOSE_REGION : Fault.VOUCH);
    }
    if (count > 1 && random.nextBoolean()) {
      faults.add(random.nextInt(count), Fault.MOVE_AND_FORGET);
    }
    return faults;
  }

  /** Throws {@link IllegalArgumentException} if these faults cannot run, or not in this order. */
  public static void validate(Layout layout, List<Fault> faults) {
    for (int i = 0; i < faults.size(); i++) {
      Fault fault = faults.get(i);
      if (!fault.suits(layout)) {
        throw new IllegalArgumentException(fault + " cannot happen in the " + layout + " layout");
      }
      if (fault.endsTheRun() && i < faults.size() - 1) {
        throw new IllegalArgumentException(fault + " can only come last");
      }
    }
    if (faults.stream().filter(Fault::bringsNewcomer).count() > 6) {
      throw new IllegalArgumentException("there are ports for only six newcomers");
    }
    if (Collections.frequency(faults, Fault.LOSE_STORE) > 3) {
      throw new IllegalArgumentException("each region has only one store to spare");
    }
  }
}
