package io.tenure.node;

import com.google.protobuf.ByteString;
import io.tenure.cluster.MapChanges;
import io.tenure.coordinator.Coordinator;
import io.tenure.group.Records;
import io.tenure.raft.ClosedReplica;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.MapChange;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * What a closed replica of the map's group says about its cluster.
 *
 * @param cluster the id in its map, or empty if it has none that can be read
 * @param isCertain false for a first map that may not have been committed. Each founder proposes an
 *     id of its own, so the cluster may have come to have another.
 * @param isBlank whether it has neither a map nor an entry
 */
record StoredMap(String cluster, boolean isCertain, boolean isBlank) {
  static StoredMap in(Path replicaFolder) {
    var replica = new ClosedReplica(replicaFolder);
    List<MapChange> log =
        replica.entries().stream().map(it -> Records.parse(MapChange.parser(), it)).toList();
    // A leader proposes a further version only once it has applied the first.
    boolean isCertain = log.stream().anyMatch(change -> change.getVersion() > 1);
    Optional<ByteString> applied = replica.row(Coordinator.mapRow()).map(ByteString::copyFrom);
    String cluster =
        applied
            .or(() -> firstWholeMapIn(log))
            .map(map -> Records.parse(ClusterMap.parser(), map).getCluster())
            .orElse("");
    return new StoredMap(
        cluster,
        !cluster.isEmpty() && (isCertain || applied.isPresent()),
        log.isEmpty() && applied.isEmpty());
  }

  boolean mayBeOf(String id) {
    return isBlank || cluster.equals(id);
  }

  /** Of two maps that were planned from nothing, the first counts. */
  private static Optional<ByteString> firstWholeMapIn(List<MapChange> log) {
    return log.stream()
        .filter(change -> change.getVersion() == 1 || change.getIsWhole())
        .findFirst()
        .flatMap(change -> MapChanges.apply(ByteString.EMPTY, change));
  }
}
