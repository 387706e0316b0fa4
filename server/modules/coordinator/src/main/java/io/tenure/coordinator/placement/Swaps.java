package io.tenure.coordinator.placement;

import io.tenure.coordinator.placement.Slots.Host;
import io.tenure.coordinator.placement.Slots.Shard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets two hosts swap a slot wherever that gathers shards on fewer hosts, or on the host beside
 * their replica. Loads stay as they are. Every pair of a host and a shard costs a stream of
 * batches.
 */
final class Swaps {
  /** More than any gathering can be worth. */
  private static final long WORTH_OF_SAME_PROCESS = 1 << 20;

  private Swaps() {}

  /** Each swap raises the sum of the pairs' worths, so they come to an end. */
  static void gather(List<Host> hosts, List<Shard> shards) {
    Map<String, Integer> places = new HashMap<>();
    hosts.forEach(host -> places.put(host.id, places.size()));
    boolean hasSwapped = true;
    while (hasSwapped) {
      hasSwapped = false;
      for (Shard shard : shards) {
        for (int place :
            shard
                .nodes()
                .filter(places::containsKey)
                .map(places::get)
                .distinct()
                .sorted()
                .toList()) {
          Host host = hosts.get(place);
          while ((host.slotsOf(shard) > 0 || shard.isInProcessOf(host)) && swapFor(host, shard)) {
            hasSwapped = true;
          }
        }
      }
    }
  }

  private static boolean swapFor(Host host, Shard wanted) {
    for (Host other : wanted.hosts.keySet()) {
      for (Shard offered : host.shards.keySet()) {
        if (!other.equals(host)
            && !offered.equals(wanted)
            && gain(host, offered, wanted) + gain(other, wanted, offered) > 0) {
          trade(host, offered, wanted);
          trade(other, wanted, offered);
          return true;
        }
      }
    }
    return false;
  }

  private static long gain(Host host, Shard out, Shard in) {
    return worthOfSlot(host, in, host.slotsOf(in) + 1) - worthOfSlot(host, out, host.slotsOf(out));
  }

  /** Each further slot of one shard is worth more to a host than the last. */
  private static long worthOfSlot(Host host, Shard shard, int number) {
    return number + (shard.isInProcessOf(host) ? WORTH_OF_SAME_PROCESS : 0);
  }

  private static void trade(Host host, Shard out, Shard in) {
    host.give(out, -1);
    host.give(in, 1);
  }
}
