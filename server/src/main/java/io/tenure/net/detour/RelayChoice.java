package io.tenure.net.detour;

import static java.util.Comparator.comparingLong;

import io.tenure.wire.Hashes;
import io.tenure.wire.NodeInfo;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the nodes to try as relays on the way to a peer.
 *
 * <p>Nobody knows the shape of a cut, so each attempt tries one node on each side of it and one on
 * neither: in the peer's region, in this node's, and in a third. Later attempts go through the
 * other nodes of each kind in turn. The order is a hash of the peer's id and the relay's, so the
 * many nodes that seek one peer mostly ask the same few relays, which then need few new
 * connections, while different peers spread over all relays.
 */
public final class RelayChoice {
  /** A node that is not known to be out of reach. If it is not connected, it must be dialled. */
  public record Candidate(NodeInfo node, boolean isConnected) {}

  /** With fewer connections than this to nodes of one kind, others of that kind are dialled. */
  static final int FEWEST_OF_A_KIND = 3;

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
    return Stream.of(
            inTurn(others, isHere.or(isThere).negate(), self, peer),
            inTurn(others, isHere, self, peer),
            // The peer's region may be lost, so nobody there is dialled just to be asked.
            inTurn(others, isThere.and(isHere.negate()).and(Candidate::isConnected), self, peer))
        .filter(relays -> !relays.isEmpty())
        .map(relays -> relays.get(attempt % relays.size()))
        .toList();
  }

  /** Those to dial are the same for every peer, so a lost region costs few new connections. */
  private static List<String> inTurn(
      List<Candidate> all, Predicate<Candidate> kind, NodeInfo self, NodeInfo peer) {
    List<String> connected = ranked(all, kind.and(Candidate::isConnected), peer).toList();
    Stream<String> toDial =
        ranked(all, kind.and(it -> !it.isConnected()), self)
            .limit(Math.max(0, FEWEST_OF_A_KIND - connected.size()));
    return Stream.concat(connected.stream(), toDial).toList();
  }

  private static Stream<String> ranked(
      List<Candidate> all, Predicate<Candidate> which, NodeInfo by) {
    long hash = Hashes.of(by.getId());
    return all.stream()
        .filter(which)
        .map(it -> it.node().getId())
        .sorted(comparingLong(id -> Hashes.mix(hash ^ Hashes.of(id))));
  }
}
