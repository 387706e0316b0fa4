package io.tenure.wire;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Judges whether a round of purges is over. It is only when every holder of users' data has said
 * so: each shard, the archive, and the disk of each node that is a store or has been one. A node
 * that an operator has removed owes nothing. {@code testing/models/receipts.pml} has the model.
 *
 * @param allowedRegions where files that no replica reads may stay. An erasure has none
 * @param vitals gives what a node has just reported, or nothing if it is silent
 */
public record Receipts(
    ClusterMapOrBuilder map,
    long round,
    List<String> allowedRegions,
    Function<String, Optional<Vitals>> vitals) {

  /** What a node's receipt lacks. */
  public enum Lack {
    NOTHING,
    /** It has not reported just now. */
    REPORT,
    /** Some of its replicas have not been scrubbed since the round. */
    SCRUB,
    /** Its replicas have been, but it has files that no scrub covers. */
    OTHER_FILES,
    /**
     * A shard that it leads has second copies of objects, and an erasure reaches only the first.
     */
    SECOND_COPIES
  }

  /** A node of format 5 does not report all its files, so nothing is over before the upgrade is. */
  public boolean areAllIn() {
    return map.getFormat() >= Formats.SIXTH
        && hasLeftTheMap()
        && holders().stream().allMatch(it -> lackOf(it) == Lack.NOTHING);
  }

  /** The coordinator takes a purge out once every shard and the archive have made it. */
  public boolean hasLeftTheMap() {
    return map.getEndedPurgeRound() >= round
        && map.getPurgesList().stream().noneMatch(it -> it.getRound() <= round);
  }

  public List<String> nodesThatLack(Lack what) {
    return holders().stream().filter(it -> lackOf(it) == what).map(NodeInfo::getId).toList();
  }

  /** Those in a jurisdiction count too, since they could give old files to a store outside. */
  private List<NodeInfo> holders() {
    return map.getNodesList().stream()
        .filter(it -> it.getRolesList().contains(Role.STORE) || it.getWasStore())
        .filter(it -> it.getState() != NodeInfo.State.REMOVED)
        .toList();
  }

  private Lack lackOf(NodeInfo node) {
    Optional<Vitals> reported = vitals.apply(node.getId());
    if (reported.isEmpty()) {
      return Lack.REPORT;
    }
    ScrubReport said = reported.get().getScrubs();
    if (said.getRound() < round || !knowsItsShards(node, said)) {
      return Lack.SCRUB;
    } else if (said.getSetAsideCount() > 0 && !allowedRegions.contains(node.getRegion())) {
      return Lack.OTHER_FILES;
    }
    // A jurisdiction has waited for those of its own objects before its purge began.
    return allowedRegions.isEmpty() && reported.get().getSecondCopiesCount() > 0
        ? Lack.SECOND_COPIES
        : Lack.NOTHING;
  }

  /** A replica that it has been given since its report may have fetched a peer's old files. */
  private boolean knowsItsShards(NodeInfo node, ScrubReport said) {
    return said.getShardsList().containsAll(shardsOf(node.getId(), map));
  }

  /** For {@link ScrubReport#getShardsList}. */
  public static List<Integer> shardsOf(String node, ClusterMapOrBuilder map) {
    return map.getGroupsList().stream()
        .filter(it -> it.getKind() == Group.Kind.SHARD)
        .filter(it -> it.getMembersList().contains(node) || it.getLeaving().equals(node))
        .map(Group::getId)
        .toList();
  }
}
