package io.tenure.net.detour;

import static java.util.Comparator.comparingLong;

import io.tenure.wire.Hashes;
import io.tenure.wire.NodeInfo;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the nodes to try as relays on the way to a peer.
 *
 * <p>Nobody knows the shape of a cut, so each attempt tries one node on each side of it and one on
 * neither: in the peer's region, in this node's, and in a third. Later attempts go through the
 * other nodes of each kind in turn. The order is a hash of the peer's id and the relay's, so the
 * many nodes that seek one peer mostly ask the same few relays, which then need few new
 * connections, while different peers spread over all relays.
 *
 * <p>Those turns keep to the nodes that are connected, if there are enough. So once they have
 * failed a few times, each attempt also takes a step of a sweep through all nodes.
 */
public final class RelayChoice {
  /**
   * If it is not connected, it must be dialled. If it is known to be out of reach, it is skipped.
   */
  public record Candidate(NodeInfo node, boolean isConnected, boolean isOutOfReach) {}

  /** With fewer connections than this to nodes of one kind, others of that kind are dialled. */
  static final int FEWEST_OF_A_KIND = 3;

  /** Most searches are for a dead peer, whose failover should not compete with handshakes. */
  static final int ATTEMPTS_BEFORE_SWEEP = 3;

  /** So many of each kind are asked in a step of the sweep. */
  static final int SWEEP_STEP = 3;

  private RelayChoice() {}

  public static List<String> of(
      NodeInfo self, NodeInfo peer, Collection<Candidate> candidates, int attempt) {
    List<Candidate> others =
        candidates.stream()
            .filter(it -> !it.node().getId().equals(self.getId()))
            .filter(it -> !it.node().getId().equals(peer.getId()))
            .toList();
    Predicate<Candidate> isHere = it -> it.node().getRegion().equals(self.getRegion());
    Predicate<Candidate> isThere = it -> it.node().getRegion().equals(peer.getRegion());
    Predicate<Candidate> isElsewhere = isHere.or(isThere).negate();
    Predicate<Candidate> isOnlyThere = isThere.and(isHere.negate());
    List<Candidate> usable = others.stream().filter(it -> !it.isOutOfReach()).toList();
    Stream<String> inTurn =
        Stream.of(
                inTurn(usable, isElsewhere, self, peer),
                inTurn(usable, isHere, self, peer),
                // The peer's region may be lost, so at first nobody there is dialled.
                inTurn(usable, isOnlyThere.and(Candidate::isConnected), self, peer))
            .filter(relays -> !relays.isEmpty())
            .map(relays -> relays.get(attempt % relays.size()));
    Stream<String> swept =
        Stream.of(isElsewhere, isHere, isOnlyThere)
            .flatMap(kind -> stepOfSweep(ranked(others, kind, self).toList(), attempt))
            .filter(it -> !it.isOutOfReach())
            .map(RelayChoice::idOf);
    return Stream.concat(inTurn, swept).distinct().toList();
  }

  /** The line is the same for every peer, and a node that is dialled or fails keeps its place. */
  private static Stream<Candidate> stepOfSweep(List<Candidate> line, int attempt) {
    if (attempt < ATTEMPTS_BEFORE_SWEEP || line.isEmpty()) {
      return Stream.empty();
    }
    long first = (long) (attempt - ATTEMPTS_BEFORE_SWEEP) * SWEEP_STEP;
    return IntStream.range(0, SWEEP_STEP)
        .mapToObj(i -> line.get(Math.floorMod(first + i, line.size())));
  }

  /** Those to dial are the same for every peer, so a lost region costs few new connections. */
  private static List<String> inTurn(
      List<Candidate> all, Predicate<Candidate> kind, NodeInfo self, NodeInfo peer) {
    List<Candidate> connected = ranked(all, kind.and(Candidate::isConnected), peer).toList();
    Stream<Candidate> toDial =
        ranked(all, kind.and(it -> !it.isConnected()), self)
            .limit(Math.max(0, FEWEST_OF_A_KIND - connected.size()));
    return Stream.concat(connected.stream(), toDial).map(RelayChoice::idOf).toList();
  }

  private static Stream<Candidate> ranked(
      List<Candidate> all, Predicate<Candidate> which, NodeInfo by) {
    long hash = Hashes.of(by.getId());
    return all.stream()
        .filter(which)
        .sorted(comparingLong(it -> Hashes.mix(hash ^ Hashes.of(idOf(it)))));
  }

  private static String idOf(Candidate candidate) {
    return candidate.node().getId();
  }
}
