package io.tenure.raft;

import static io.tenure.raft.Group.await;

import org.junit.jupiter.api.Test;

class SilentPeersLogTest extends GroupTestBase {
  @Test
  void aPeerIsSilent_theFollowerKeepsLogForIt_throughAChangeOfLeader_untilItIsBack() {
    group.write("a", 3);
    group.awaitAllSavedOn("b", "c");
    long lastOfC = group.insides("c").orElseThrow().lastWrittenIndex();
    group.network.isolate("c");
    group.write("a", 3);
    await().until(() -> keptAfter("b") <= lastOfC);

    group.node("a").stopLeading();
    group.write(group.awaitLeader("b"), 3);

    await().until(() -> keptAfter("a") <= lastOfC && keptAfter("b") <= lastOfC);
    group.network.rejoin("c");
    await().until(() -> keptAfter("a") > lastOfC && keptAfter("b") > lastOfC);
  }

  private long keptAfter(String node) {
    return group.insides(node).orElseThrow().keepsLogAfterIndex();
  }
}
