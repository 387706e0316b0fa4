package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.ManualLoop;
import io.tenure.raft.api.Leadership;
import io.tenure.raft.api.Log;
import io.tenure.raft.api.Machine;
import io.tenure.raft.api.Records;
import io.tenure.wire.Command;
import io.tenure.wire.ShardEntry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProposalBatcherTest {
  private final ManualLoop loop = new ManualLoop();
  private final List<ShardEntry> entries = new ArrayList<>();
  private final Log log = entry -> entries.add(Records.parse(ShardEntry.parser(), entry));
  private final Leadership leadership =
      new Leadership(new Machine.Parts(1, "leader", null, log, loop, null));
  private final ProposalBatcher batcher = new ProposalBatcher(log, loop, leadership);

  @Test
  void commitsAreQuick_smallCommandsShareTheEntryThatFollowsTheOneInFlight() {
    haveAnEntryInFlightAfterACommitOf(2);

    addAndWait("a", 3);
    addAndWait("b", 3);
    assertThat(entries).hasSize(1);
    batcher.applied(entries.getFirst());
    loop.runFor(0);

    assertThat(entries.getLast().getCommandsCount()).isEqualTo(2);
  }

  @Test
  void theEntryInFlightIsNeverApplied_theNextLeavesAllTheSame() {
    haveAnEntryInFlightAfterACommitOf(2);

    addAndWait("a", 41);

    assertThat(entries).hasSize(2);
  }

  @Test
  void theNextEntryGrowsLarge_itStopsWaiting() {
    haveAnEntryInFlightAfterACommitOf(2);

    addAndWait("a", 1);
    addAndWait("b".repeat(20_000), 1);

    assertThat(entries).hasSize(2);
  }

  @Test
  void replicasAreFarApart_noEntryWaitsForAnother() {
    haveAnEntryInFlightAfterACommitOf(30);

    addAndWait("a", 3);
    addAndWait("b", 3);

    assertThat(entries).hasSize(3);
  }

  private void haveAnEntryInFlightAfterACommitOf(int millis) {
    leadership.changed("leader", 1);
    addAndWait("first", millis);
    batcher.applied(entries.removeFirst());
    addAndWait("second", 3);
    assertThat(entries).hasSize(1);
  }

  private void addAndWait(String host, int millis) {
    batcher.add(Command.newBuilder().setHost(host));
    loop.runFor(millis);
  }
}
