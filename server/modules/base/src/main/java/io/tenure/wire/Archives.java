package io.tenure.wire;

import static java.util.stream.Collectors.toMap;

import io.tenure.wire.ArchiveReport.Writer;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** What the map says about the archive, which belongs to the cluster and not to any one store. */
public final class Archives {
  private Archives() {}

  public static boolean exists(ClusterMapOrBuilder map) {
    return map.getArchive().getPlacedCount() > 0;
  }

  /** Whether some store has been given a place for this jurisdiction, or for none. */
  public static boolean isPlaced(ClusterMapOrBuilder map, String jurisdiction) {
    return map.getArchive().getPlacedList().contains(jurisdiction);
  }

  /** Whether such shards keep their changes for the archive, even if no store has their place. */
  public static boolean keeps(ClusterMapOrBuilder map, String jurisdiction) {
    return isPlaced(map, jurisdiction)
        || (isPlaced(map, Jurisdictions.NONE)
            && !map.getArchive().getDeclinedList().contains(jurisdiction));
  }

  /** In an earlier format the map has no plan, and each store goes by its own flags. */
  public static boolean isBinding(ClusterMapOrBuilder map) {
    return map.getFormat() >= Formats.SIXTH;
  }

  /** Whether every earlier leader of the shard, and of every retired one, has stopped writing. */
  public static boolean isSoleWriter(ClusterMapOrBuilder map, int shard, long term) {
    WriterFence fence = map.getArchive().getFence();
    return fence.getIsPassed()
        && fence.getRetiredShards() == map.getRetiredShardsCount()
        && fence.getTermsOrDefault(shard, -1) == term;
  }

  /** Whether the purges up to this round need no further pass over the archive. */
  public static boolean hasPurged(ClusterMapOrBuilder map, long round) {
    return !exists(map)
        || map.getPurgesList().stream()
            .noneMatch(
                it -> it.getRound() <= round && it.getRound() > map.getArchive().getSettledRound());
  }

  /**
   * The stores on which a deposed leader may still be writing.
   *
   * @param vitals gives a node's, or nothing if it is silent
   */
  public static List<String> awaitedStores(
      ClusterMapOrBuilder map, Function<String, Optional<Vitals>> vitals) {
    WriterFence fence = map.getArchive().getFence();
    return map.getNodesList().stream()
        .filter(_ -> fence.getNumber() != 0 && !fence.getIsPassed())
        .filter(Archives::isStore)
        .map(NodeInfo::getId)
        .filter(
            id ->
                vitals.apply(id).map(it -> it.getArchive().getPassedFence()).orElse(0L)
                    != fence.getNumber())
        .toList();
  }

  /** Two shards whose leaders see other files in what should be one place, or else none. */
  public static List<Integer> shardsApart(ClusterMapOrBuilder map, List<Writer> writers) {
    Map<Integer, String> jurisdictions =
        map.getGroupsList().stream().collect(toMap(Group::getId, Group::getJurisdiction));
    Map<String, Writer> firstByJurisdiction = new HashMap<>();
    for (Writer writer : writers) {
      if (writer.getPlaceMarksCount() > 0 && jurisdictions.containsKey(writer.getShard())) {
        Writer first =
            firstByJurisdiction.computeIfAbsent(jurisdictions.get(writer.getShard()), _ -> writer);
        if (Collections.disjoint(first.getPlaceMarksList(), writer.getPlaceMarksList())) {
          return List.of(first.getShard(), writer.getShard());
        }
      }
    }
    return List.of();
  }

  /** Whether the node has a say in the archive. */
  public static boolean isStore(NodeInfo node) {
    return node.getRolesList().contains(Role.STORE) && node.getState() != NodeInfo.State.REMOVED;
  }
}
