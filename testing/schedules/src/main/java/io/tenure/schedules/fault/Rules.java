package io.tenure.schedules.fault;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a run's schedules may do.
 *
 * @param faults the kinds to play, each as often as it is listed. If empty, each round draws its
 *     own.
 * @param rounds if empty, there are two crowded rounds, then one of another kind, and for every
 *     other seed one of amnesia
 */
public record Rules(List<Fault> faults, DiskRule diskRule, List<Round> rounds) {
  public static final Rules USUAL = new Rules(List.of(), DiskRule.GOOD_COPY, List.of());

  public static Rules fromArguments(String... arguments) {
    return new Rules(
        Arrays.stream(arguments).skip(2).map(Fault::valueOf).toList(),
        DiskRule.valueOf(arguments[0]),
        Arrays.stream(arguments[1].split(",", -1))
            .filter(name -> !name.isEmpty())
            .map(Round::valueOf)
            .toList());
  }

  public List<String> toArguments() {
    String roundNames = rounds.stream().map(Round::name).collect(joining(","));
    List<String> arguments = new ArrayList<>(List.of(diskRule.name(), roundNames));
    faults.forEach(fault -> arguments.add(fault.name()));
    return arguments;
  }

  public List<Round> roundsOf(long seed) {
    Round last = seed % 3 == 0 ? Round.RECOVERY : Round.SIEGES;
    List<Round> usual = List.of(Round.CROWDED, Round.CROWDED, last, Round.AMNESIA);
    return rounds.isEmpty() ? usual.subList(0, seed % 2 == 0 ? 4 : 3) : rounds;
  }
}
