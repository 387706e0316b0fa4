package io.tenure.testkit.bank;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which transactions must come before which. They are strictly serializable exactly if this graph
 * has no cycle. Moments of real time are nodes too, so that real time needs only one edge for each.
 */
final class Precedence {
  private final Map<String, Set<String>> earlier = new LinkedHashMap<>();
  private final TreeSet<Long> moments = new TreeSet<>();

  void add(String first, String second) {
    if (!first.equals(second)) {
      earlier.computeIfAbsent(first, _ -> new LinkedHashSet<>());
      earlier.computeIfAbsent(second, _ -> new LinkedHashSet<>()).add(first);
    }
  }

  /** The transaction took effect between these times. Equal times are in no order. */
  void happened(String transaction, long from, long to) {
    add(moment(2 * from), transaction);
    if (to != Long.MAX_VALUE) {
      add(transaction, moment(2 * to + 1));
    }
  }

  /** Transactions of which each must precede the next, and the last the first. Empty if none. */
  List<String> cycle() {
    for (long moment : moments) {
      Long next = moments.higher(moment);
      if (next != null) {
        add("@" + moment, "@" + next);
      }
    }
    Set<String> stuck = unsortable();
    if (stuck.isEmpty()) {
      return List.of();
    }
    // Each of these has a predecessor among them, so a walk backward must come round.
    Set<String> walk = new LinkedHashSet<>();
    String node = stuck.iterator().next();
    while (walk.add(node)) {
      node = earlier.get(node).stream().filter(stuck::contains).findFirst().orElseThrow();
    }
    List<String> nodes = List.copyOf(walk);
    return nodes.subList(nodes.indexOf(node), nodes.size()).reversed().stream()
        .filter(name -> !name.startsWith("@"))
        .toList();
  }

  /** What a topological sort leaves over. */
  private Set<String> unsortable() {
    Map<String, List<String>> later = new HashMap<>();
    Map<String, Integer> waiting = new LinkedHashMap<>();
    var free = new ArrayDeque<String>();
    earlier.forEach(
        (node, before) -> {
          before.forEach(first -> later.computeIfAbsent(first, _ -> new ArrayList<>()).add(node));
          waiting.put(node, before.size());
          if (before.isEmpty()) {
            free.add(node);
          }
        });
    while (!free.isEmpty()) {
      String node = free.remove();
      waiting.remove(node);
      for (String next : later.getOrDefault(node, List.of())) {
        if (waiting.merge(next, -1, Integer::sum) == 0) {
          free.add(next);
        }
      }
    }
    return waiting.keySet();
  }

  private String moment(long time) {
    moments.add(time);
    return "@" + time;
  }
}
