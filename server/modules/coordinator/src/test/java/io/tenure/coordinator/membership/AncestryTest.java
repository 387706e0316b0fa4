package io.tenure.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Restore;
import io.tenure.wire.Role;
import org.junit.jupiter.api.Test;

class AncestryTest {
  private final Census census = new Census(0);
  private final ClusterMap.Builder map =
      ClusterMap.newBuilder()
          .setFormat(Formats.SIXTH)
          .setGeneration(1)
          .setRestore(Restore.newBuilder().setBackup("monday").setIsComplete(true));

  @Test
  void noAncestorIsKnown_thatOfMostHostsCodeIsTakenOnce() {
    report("edge", Role.EDGE, "staging");
    report("loading", Role.HOST, "");
    Ancestry.note(map, census);
    assertThat(map.getRestore().getAncestorsList()).isEmpty();

    report("a", Role.HOST, "lost");
    report("b", Role.HOST, "lost");
    report("c", Role.HOST, "staging");
    Ancestry.note(map, census);
    report("b", Role.HOST, "staging");
    Ancestry.note(map, census);

    assertThat(map.getRestore().getAncestorsList()).containsExactly("lost");
  }

  @Test
  void theClusterWasNeverRestored_noHostCanGiveItAnAncestor() {
    report("a", Role.HOST, "staging");

    Ancestry.note(map.clearGeneration().clearRestore(), census);

    assertThat(map.hasRestore()).isFalse();
  }

  private void report(String node, Role role, String signedFor) {
    census.note(
        Report.newBuilder()
            .setNode(NodeInfo.newBuilder().setId(node).addRoles(role))
            .setCodeSignedFor(signedFor)
            .build());
  }
}
