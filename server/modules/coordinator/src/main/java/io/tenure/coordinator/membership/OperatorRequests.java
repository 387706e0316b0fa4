package io.tenure.coordinator.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Duties;
import io.tenure.cluster.Layout;
import io.tenure.kv.Snapshot;
import io.tenure.kv.Table;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.ClusterMapOrBuilder;
import io.tenure.wire.Generations;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.NodeInfo.State;
import io.tenure.wire.Overview;
import io.tenure.wire.Question;
import io.tenure.wire.Restore;
import io.tenure.wire.Sightings;
import io.tenure.wire.Wish;
import io.tenure.wire.WishAnswer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/**
 * The coordinator's dealings with operators. The ids of removed nodes are refused for ever. The map
 * lists them, and they have rows of their own, which is all that an earlier version knows.
 */
public final class OperatorRequests {
  private static final String ROW_PREFIX = "r";

  private final Table table;
  private final Map<String, Wish> wishes = new HashMap<>();

  /** The ids that have rows. Another thread adds them, some time after the first plan. */
  private final Set<String> removedByRows = new ConcurrentSkipListSet<>();

  private boolean hasReadRows;
  private Restore wantedRestore = Restore.getDefaultInstance();

  public OperatorRequests(Table table) {
    this.table = table;
  }

  /** Empty if the question should be asked again shortly. */
  public Optional<Answer.Builder> answer(Question question, Layout layout, Census census) {
    if (question.hasRestore()) {
      wantedRestore = question.getRestore();
      return Optional.of(Answer.newBuilder().setRestore(layout.map().getRestore()));
    }
    return question.hasOverview()
        ? Optional.of(Answer.newBuilder().setOverview(overview(layout.map(), census)))
        : consider(question.getWish(), layout, census).map(Answer.newBuilder()::setWish);
  }

  private Optional<WishAnswer> consider(Wish wish, Layout layout, Census census) {
    if (wish.getState() == State.UNRECOGNIZED) {
      return Optional.of(WishAnswer.newBuilder().setRefusal("there is no such state").build());
    }
    Optional<NodeInfo> node = layout.node(wish.getNode());
    boolean wasRemoved = wasRemoved(wish.getNode(), layout);
    if (node.isEmpty() && !wasRemoved) {
      return Optional.of(WishAnswer.newBuilder().setNoSuchNode(true).build());
    }
    if (wish.getState() == (wasRemoved ? State.REMOVED : node.get().getState())) {
      // An earlier wish that has not been planned yet must not outlast this one.
      wishes.remove(wish.getNode());
      return Optional.of(WishAnswer.getDefaultInstance());
    }
    Optional<String> objection = objectionTo(wish, layout, census);
    if (objection.isEmpty()) {
      wishes.put(wish.getNode(), wish);
    }
    return objection.map(why -> WishAnswer.newBuilder().setRefusal(why).build());
  }

  private Optional<String> objectionTo(Wish wish, Layout layout, Census census) {
    if (wasRemoved(wish.getNode(), layout)) {
      return Optional.of(wish.getNode() + " has been removed");
    } else if (wish.getState() == State.DRAINING) {
      return layout.node(wish.getNode()).flatMap(new JurisdictionRules(layout)::objectionToDrainOf);
    }
    return layout
        .node(wish.getNode())
        .filter(_ -> wish.getState() == State.REMOVED)
        .flatMap(node -> new Removal(layout, census, node).objection());
  }

  /** For a change of leader. Whoever asked will ask the next, and may change their mind there. */
  public void forgetWishes() {
    wishes.clear();
    hasReadRows = false;
    wantedRestore = Restore.getDefaultInstance();
  }

  /** The map with the wishes that still stand, and without removed nodes that no group names. */
  public ClusterMap amend(Layout layout, Census census) {
    ClusterMap map = withRemovedByRows(withWantedRestore(layout.map()));
    if (wishes.isEmpty() && removedIn(map).isEmpty()) {
      return map;
    }
    var duties = new Duties(map);
    ClusterMap.Builder amended = map.toBuilder();
    for (int i = map.getNodesCount() - 1; i >= 0; i--) {
      NodeInfo node = map.getNodes(i);
      Wish wish = wishes.get(node.getId());
      // Each is judged with those that have been granted before it.
      if (wish != null && objectionTo(wish, new Layout(amended.build()), census).isEmpty()) {
        amended.setNodes(i, node.toBuilder().setState(wish.getState()));
      } else if (node.getState() == State.REMOVED && duties.hasNone(node.getId())) {
        amended.removeNodes(i);
      }
    }
    wishes.clear();
    Stream.concat(removedIn(map).stream(), removedIn(amended).stream())
        .filter(node -> !amended.getRemovedList().contains(node))
        .forEachOrdered(amended::addRemoved);
    return amended.build();
  }

  /** An earlier version removed nodes without listing them in the map. */
  private ClusterMap withRemovedByRows(ClusterMap map) {
    if (!hasReadRows) {
      hasReadRows = true;
      Snapshot rows = table.snapshot();
      table.readAside(() -> readRemovedIn(rows));
    }
    List<String> unlisted =
        removedByRows.stream().filter(node -> !map.getRemovedList().contains(node)).toList();
    return unlisted.isEmpty() ? map : map.toBuilder().addAllRemoved(unlisted).build();
  }

  private void readRemovedIn(Snapshot rows) {
    try (rows) {
      rows.scan(
          rowOf(""),
          (key, _) -> {
            String name = new String(key, UTF_8);
            boolean isRemoval = name.startsWith(ROW_PREFIX);
            if (isRemoval) {
              removedByRows.add(name.substring(ROW_PREFIX.length()));
            }
            return isRemoval;
          });
    }
  }

  /**
   * A restore begins once, with one backup, and is then completed once. No epoch has been granted
   * before then, so the generation may still rise. It waits for every partition to be founded,
   * since one that is not may begin again without its names.
   */
  private ClusterMap withWantedRestore(ClusterMap map) {
    Restore present = map.getRestore();
    if (wantedRestore.getIsRelease() && present.getHoldsWork()) {
      return map.toBuilder().setRestore(present.toBuilder().clearHoldsWork()).build();
    }
    boolean isNextStep =
        present.getBackup().isEmpty()
            ? !wantedRestore.getBackup().isEmpty() && !wantedRestore.getIsComplete()
            : wantedRestore.getIsComplete()
                && wantedRestore.getBackup().equals(present.getBackup());
    if (!isNextStep || !Generations.awaitsRestore(map) || Layout.awaitsDirectory(map)) {
      return map;
    }
    // No turn has run here yet, so no id has been drawn under the secret that is replaced.
    ByteString secret = wantedRestore.getIdSecret();
    return map.toBuilder()
        .setRestore(wantedRestore.toBuilder().clearIdSecret())
        .setIdSecret(secret.isEmpty() ? map.getIdSecret() : secret)
        .setGeneration(Math.max(map.getGeneration(), wantedRestore.getGeneration()))
        .build();
  }

  /** To be called by every replica, as it applies a map. */
  public void noteRemovals(ClusterMap map, Census census) {
    for (String node : removedIn(map)) {
      table.put(rowOf(node), new byte[] {1});
      census.forget(node);
    }
    map.getRemovedList().forEach(census::forget);
  }

  public Optional<String> objectionToReturnOf(String node, Layout layout) {
    return !layout.isServing(node) && wasRemoved(node, layout)
        ? Optional.of(
            "%s was removed from this cluster. To use the machine again, give it an empty data folder and a new --id"
                .formatted(node))
        : Optional.empty();
  }

  private boolean wasRemoved(String node, Layout layout) {
    return layout.map().getRemovedList().contains(node) || table.get(rowOf(node)) != null;
  }

  private static byte[] rowOf(String removed) {
    return (ROW_PREFIX + removed).getBytes(UTF_8);
  }

  private static List<String> removedIn(ClusterMapOrBuilder map) {
    return map.getNodesList().stream()
        .filter(node -> node.getState() == State.REMOVED)
        .map(NodeInfo::getId)
        .toList();
  }

  private static Overview overview(ClusterMap map, Census census) {
    Overview.Builder overview = Overview.newBuilder().setMap(map.toBuilder().clearIdSecret());
    for (NodeInfo node : map.getNodesList()) {
      long silentNanos = census.unheardNanos(node.getId());
      Overview.Sighting.Builder sighting =
          overview
              .addSightingsBuilder()
              .setNode(node.getId())
              .setSilentMillis(NANOSECONDS.toMillis(silentNanos));
      census.freshReportOf(node.getId()).ifPresent(report -> Sightings.addReport(sighting, report));
    }
    return overview.build();
  }
}
