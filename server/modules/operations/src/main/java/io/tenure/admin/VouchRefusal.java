package io.tenure.admin;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** An operator has vouched without naming every silent store that the word would give up. */
public final class VouchRefusal extends Exception {
  private VouchRefusal(String message) {
    super(message);
  }

  /** A node that runs an earlier release looks silent, but may have the only copy of a write. */
  public static void ifAnyIsOnlyTooOld(Map<Integer, List<String>> atStake, List<String> older)
      throws VouchRefusal {
    List<String> alive =
        older.stream()
            .filter(id -> atStake.values().stream().anyMatch(it -> it.contains(id)))
            .toList();
    if (!alive.isEmpty()) {
      throw new VouchRefusal(
          "nothing was changed, because an earlier release still runs on %s. Start this release there instead"
              .formatted(Words.some(alive)));
    }
  }

  /** Throws unless all the nodes that are at stake, by group, are among those given up. */
  public static void unlessAllAreNamed(Map<Integer, List<String>> atStake, Set<String> givenUp)
      throws VouchRefusal {
    Map<String, List<Integer>> groupsByNode = new TreeMap<>();
    atStake.forEach(
        (group, nodes) ->
            nodes.forEach(
                node -> groupsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(group)));
    if (givenUp.containsAll(groupsByNode.keySet())) {
      return;
    }
    String unnamed =
        groupsByNode.keySet().stream()
            .filter(node -> !givenUp.contains(node))
            .map(node -> "%s (groups %s)".formatted(node, groupsByNode.get(node)))
            .collect(joining(" and "));
    throw new VouchRefusal(
        ("nothing was changed, because this would give up the silent copies on %s. Any acknowledged"
                + " write that is left only there would be lost for good. Start those nodes with"
                + " their disks if you can. If they are gone for good, repeat this with --give-up %s")
            .formatted(unnamed, String.join(",", groupsByNode.keySet())));
  }
}
