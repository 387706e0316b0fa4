package io.tenure.schedules.fault;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a run's schedules may do.
 *
 * @param faults the kinds to play, each as often as it is listed. If empty, each round draws its
 *     own.
 */
public record Rules(List<Fault> faults, DiskRule diskRule) {
  public static final Rules USUAL = new Rules(List.of(), DiskRule.REFILLED);

  public static Rules fromArguments(String... arguments) {
    return new Rules(
        Arrays.stream(arguments).skip(1).map(Fault::valueOf).toList(),
        DiskRule.valueOf(arguments[0]));
  }

  public List<String> toArguments() {
    List<String> arguments = new ArrayList<>(List.of(diskRule.name()));
    faults.forEach(fault -> arguments.add(fault.name()));
    return arguments;
  }
}
