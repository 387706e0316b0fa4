package io.tenure.net.detour;

import static java.util.Comparator.comparingLong;

import io.tenure.wire.Hashes;
import io.tenure.wire.NodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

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
    List<String> relays = new ArrayList<>();
    for (Predicate<Candidate> kind :
        List.of(isHere.or(isThere).negate(), isHere, isThere.and(isHere.negate()))) {
      List<Candidate> ofKind = others.stream().filter(kind).toList();
      List<Candidate> connected = ofKind.stream().filter(Candidate::isConnected).toList();
      // The peer's region may be lost, so nobody there is dialled just to be asked.
      boolean mayDial = connected.isEmpty() && ofKind.stream().noneMatch(isThere);
      List<String> ranked = ranked(mayDial ? ofKind : connected, peer);
      if (!ranked.isEmpty()) {
        relays.add(ranked.get(attempt % ranked.size()));
      }
    }
    return relays;
  }

  private static List<String> ranked(List<Candidate> candidates, NodeInfo peer) {
    long peerHash = Hashes.of(peer.getId());
    return candidates.stream()
        .map(it -> it.node().getId())
        .sorted(comparingLong(id -> Hashes.mix(peerHash ^ Hashes.of(id))))
        .toList();
  }
}
