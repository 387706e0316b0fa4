package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Call;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The newcomer d decides to stand beside two emptied voters, and only then makes a checkpoint. */
class PartialVotersCheckpointTest extends GroupTestBase {
  private final List<Call> preVotes = new CopyOnWriteArrayList<>();

  @Test
  void itStillAsksAsAPartialVoter() throws IOException {
    group.setLearners("d");
    group.tell("a", "b", "c");
    group.start("d");
    await().until(() -> group.status("d").admitted());
    group.stop("c");
    // From here on, only a checkpoint of d names the voters.
    while (group.status("d").checkpoints() < 3) {
      group.write("a", 20);
      group.awaitAllSavedOn("d");
    }
    group.awaitCheckpointsEnded("d");
    var mayApply = new CompletableFuture<Void>();
    long checkpoints = group.status("d").checkpoints();
    try {
      var isApplying = new AtomicBoolean();
      group.beforeApplying.put(
          "d",
          _ -> {
            isApplying.set(true);
            mayApply.join();
          });
      // One large entry makes a checkpoint due.
      group.notebook("a").propose("x".repeat(40 << 10));
      await().untilTrue(isApplying);
      group.stop("a", "b");
      group.wipe("a");
      group.wipe("b");
      group.remap("a", "b", "d");
      group.tell("d");
      group.start("a", "b");
      await().until(group.insides("d").orElseThrow().engine().raft::isPartialVoter);
      assertThat(group.status("d").checkpoints()).isEqualTo(checkpoints);
    } finally {
      mayApply.complete(null);
    }
    await().until(() -> group.status("d").checkpoints() > checkpoints);
    group.awaitCheckpointsEnded("d");

    group.network.tamper(this::notePreVote);

    // A round has up to three, and the first may have been sent before the checkpoint ended.
    await().until(() -> preVotes.size() > 3);
    assertThat(preVotes).allMatch(Call::getFromPartialVoter);
  }

  private Message notePreVote(Message message) {
    if (message instanceof RaftMessage raft && raft.getCall().getKind() == Call.Kind.PRE_VOTE) {
      preVotes.add(raft.getCall());
    }
    return message;
  }
}
