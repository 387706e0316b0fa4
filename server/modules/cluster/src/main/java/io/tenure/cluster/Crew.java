package io.tenure.cluster;

import static java.util.Comparator.comparing;

import io.tenure.wire.Group;
import io.tenure.wire.Hashes;
import io.tenure.wire.Shares;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * A shard's hosts, and which of them should own an object. Edges and hosts work that out alike from
 * the map and the name. It is rendezvous hashing, so a change of weights moves only the objects
 * that must move.
 */
public final class Crew {
  private record Hand(String host, long hash, String region, int weight, int heirWeight) {}

  /** The hosts at each place in the line of succession, which begins at home. */
  private final List<List<Hand>> rings = new ArrayList<>();

  /** The hosts of all rings but the first. */
  private final List<Hand> standbys;

  private final String home;

  /**
   * By share, its owner's position in the first ring, from 1, or 0 until that has been drawn. A
   * draw takes time in step with the ring's size. Threads may race here, since all write the same
   * value.
   */
  private final char[] owners = new char[Shares.COUNT];

  Crew(Layout layout, Group shard) {
    home = shard.getHome();

    List<Hand> hands = new ArrayList<>();
    for (int i = 0; i < shard.getHostsCount(); i++) {
      String host = shard.getHosts(i);
      int weight = i < shard.getWeightsCount() ? shard.getWeights(i) : 0;
      int heirWeight = i < shard.getHeirWeightsCount() ? shard.getHeirWeights(i) : 0;
      hands.add(new Hand(host, Hashes.of(host), layout.regionOf(host), weight, heirWeight));
    }
    Comparator<Hand> order = comparing(Hand::region, layout.lineOfSuccession(shard));
    hands.sort(order);
    for (Hand hand : hands) {
      if (rings.isEmpty() || order.compare(rings.getLast().getFirst(), hand) != 0) {
        rings.add(new ArrayList<>());
      }
      rings.getLast().add(hand);
    }
    standbys = rings.stream().skip(1).flatMap(List::stream).toList();
  }

  /** The host that should own the object while all is well. Empty if the shard has no hosts. */
  public Optional<String> ownerOf(String object) {
    return choose(object, _ -> true);
  }

  /**
   * The host that should own the object if only some are usable. The objects of one that is not are
   * spread evenly over its ring, spares included, and go further only if the whole ring is out.
   * They go a {@linkplain Shares share} at a time, so that each share has one heir. Where some heir
   * would lack the room for that, the map has weights by which they are spread instead.
   */
  public Optional<String> choose(String object, Predicate<String> isUsable) {
    return chooseForShare(Shares.of(object), isUsable);
  }

  /**
   * Whether the share comes to this host once its owner is lost, or for a standby, once all hosts
   * that are nearer to home are.
   */
  public boolean isNextInLine(String host, int share) {
    int ring = ringOf(host);
    String owner = chooseForShare(share, _ -> true).orElse("");
    Hand heir = ring > 0 ? byRoom(standbys, hashOf(share), _ -> true) : null;
    if (heir != null) {
      return heir.host.equals(host);
    }
    return chooseForShare(share, it -> !it.equals(owner) && (ring == 0 || ringOf(it) == ring))
        .filter(host::equals)
        .isPresent();
  }

  private static long hashOf(int share) {
    return Hashes.mix(share + 1L);
  }

  /** The same for all names in a share. */
  public Optional<String> chooseForShare(int share, Predicate<String> isUsable) {
    for (int place = 0; place < rings.size(); place++) {
      Hand chosen = place == 1 ? byRoom(standbys, hashOf(share), isUsable) : null;
      if (chosen == null) {
        chosen = chooseIn(place, share, isUsable);
      }
      if (chosen != null) {
        return Optional.of(chosen.host);
      }
    }
    return Optional.empty();
  }

  private Hand chooseIn(int place, int share, Predicate<String> isUsable) {
    List<Hand> ring = rings.get(place);
    long shareHash = hashOf(share);
    Hand first = place == 0 ? ownerOfShare(share) : draw(ring, shareHash, Hand::weight);
    if (first != null && isUsable.test(first.host)) {
      return first;
    }
    Hand heir = byRoom(ring, shareHash, isUsable);
    return heir != null ? heir : evenly(ring, Hashes.mix(shareHash), isUsable);
  }

  /** Null if the first ring has only spares. */
  private Hand ownerOfShare(int share) {
    List<Hand> ring = rings.getFirst();
    int position = owners[share];
    if (position == 0) {
      position = ring.indexOf(draw(ring, hashOf(share), Hand::weight)) + 1;
      owners[share] = (char) position;
    }
    return position == 0 ? null : ring.get(position - 1);
  }

  /** The part of a lost home's objects that the map's weights send there. 0 if it has none. */
  public long heirWeightIn(String region) {
    return standbys.stream()
        .filter(hand -> hand.region.equals(region))
        .mapToLong(Hand::heirWeight)
        .sum();
  }

  /** Whether the host is among the first in line. */
  public boolean isAtFront(String host) {
    return ringOf(host) == 0;
  }

  public boolean isStandby(String host) {
    return ringOf(host) > 0;
  }

  public boolean choosesLike(Crew other) {
    return rings.equals(other.rings) && home.equals(other.home);
  }

  private int ringOf(String host) {
    for (int ring = 0; ring < rings.size(); ring++) {
      for (Hand hand : rings.get(ring)) {
        if (hand.host.equals(host)) {
          return ring;
        }
      }
    }
    return -1;
  }

  private static Hand byRoom(List<Hand> heirs, long shareHash, Predicate<String> isUsable) {
    return draw(
        heirs,
        Hashes.mix(shareHash),
        hand -> hand.heirWeight > 0 && isUsable.test(hand.host) ? hand.heirWeight : 0);
  }

  /** Each host draws a waiting time whose rate is its weight, and the shortest wins. */
  private static Hand draw(List<Hand> ring, long objectHash, ToIntFunction<Hand> weights) {
    Hand best = null;
    double shortest = Double.POSITIVE_INFINITY;
    for (Hand hand : ring) {
      int weight = weights.applyAsInt(hand);
      if (weight > 0) {
        double uniform = ((Hashes.mix(objectHash ^ hand.hash) >>> 11) + 1) * 0x1p-53;
        double wait = -StrictMath.log(uniform) / weight;
        if (wait < shortest) {
          best = hand;
          shortest = wait;
        }
      }
    }
    return best;
  }

  private static Hand evenly(List<Hand> ring, long objectHash, Predicate<String> isUsable) {
    Hand best = null;
    long highest = 0;
    for (Hand hand : ring) {
      long score = Hashes.mix(objectHash ^ hand.hash);
      if ((best == null || score > highest) && isUsable.test(hand.host)) {
        best = hand;
        highest = score;
      }
    }
    return best;
  }
}
