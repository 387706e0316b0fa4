package io.tenure.cluster;

import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The nodes without which a cluster cannot take the next step towards a higher format. */
public final class Absentees {
  private Absentees() {}

  /**
   * A running cluster waits for every node. One that was stopped for {@link Formats#OLDEST_SERVED}
   * waits only until the earlier release can run none of its groups. Every quorum spans two
   * regions, so that holds once each group's absent voters are in one.
   *
   * @param isReady whether a node has done what the step needs
   */
  public static List<String> in(Layout layout, Predicate<NodeInfo> isReady) {
    List<String> absent =
        layout.map().getNodesList().stream()
            .filter(node -> node.getState() != NodeInfo.State.REMOVED && !isReady.test(node))
            .map(NodeInfo::getId)
            .toList();
    if (Formats.isServed(layout.map())) {
      return absent;
    }
    return layout.map().getGroupsList().stream()
        .map(group -> possibleVotersOf(group).filter(absent::contains).toList())
        .filter(voters -> voters.stream().map(layout::regionOf).distinct().count() > 1)
        .flatMap(List::stream)
        .distinct()
        .sorted()
        .toList();
  }

  private static Stream<String> possibleVotersOf(Group group) {
    return Stream.concat(group.getMembersList().stream(), Stream.of(group.getLeaving()));
  }
}
