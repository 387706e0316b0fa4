package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** Real replicas, of which b or c needs the other's vote once a has gone. */
class UnsavedVoteTest extends GroupTestBase {
  /** For each vote that was asked for or given, how far the sender's file was behind its term. */
  private final List<Long> termsBehind = new CopyOnWriteArrayList<>();

  @Test
  void anElection_eachTermAndVoteIsOnDiskBeforeAnybodyIsTold() {
    watchVotesOf("b", "c");

    group.stop("a");

    group.awaitLeader("b", "c");
    assertThat(termsBehind).hasSizeGreaterThanOrEqualTo(2).allMatch(behind -> behind <= 0);
  }

  @Test
  void aVoteCannotBeWritten_itsReplicaFails_andNeverGivesIt() throws IOException {
    Path meta = group.folder("c").resolve("meta");
    long term = new VoteFile(meta).load().term();
    Files.createDirectory(meta.resolve("vote.next"));
    watchVotesOf("c");

    group.stop("a");

    await().until(() -> group.status("c").isFailing());
    group.assertNobodyLeads("b", "c");
    assertThat(termsBehind).isEmpty();
    assertThat(new VoteFile(meta).load().term()).isEqualTo(term);
  }

  private void watchVotesOf(String... nodes) {
    group.network.tamperByRoute(
        (route, message) -> {
          if (message instanceof RaftMessage raft && List.of(nodes).contains(route.from())) {
            Reply reply = raft.getReply();
            if (raft.getCall().getKind() == Call.Kind.VOTE) {
              termsBehind.add(raft.getCall().getTerm() - termVotedInBy(route.from()));
            } else if (reply.getKind() == Call.Kind.VOTE
                && reply.getVerdict() == Reply.Verdict.YES) {
              termsBehind.add(reply.getTerm() - termVotedInBy(route.from()));
            }
          }
          return message;
        });
  }

  private long termVotedInBy(String node) {
    try {
      var vote = new VoteFile(group.folder(node).resolve("meta")).load();
      return vote.candidate().isPresent() ? vote.term() : vote.term() - 1;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
