package io.tenure.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.PeerId;
import io.tenure.raft.FailureLatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoteFileTest {
  private static final PeerId CANDIDATE = new PeerId("b", 1);

  @TempDir Path folder;
  private final FailureLatch latch = new FailureLatch(_ -> {});

  @Test
  void aNewTermAndAVoteInIt_areSavedByOneWriteBeforeAnybodyIsTold() throws IOException {
    var file = new VoteFile(folder, latch);

    boolean wasWrittenEarly =
        file.savingOnce(() -> vote(file) && Files.exists(folder.resolve("vote")));

    assertThat(wasWrittenEarly).isFalse();
    var reopened = new VoteFile(folder, latch);
    assertThat(reopened.getTerm()).isEqualTo(7);
    assertThat(reopened.getVotedFor()).isEqualTo(CANDIDATE);
  }

  @Test
  void thatWriteFails_theLatchIsBlown() throws IOException {
    var file = new VoteFile(folder, latch);
    Files.createDirectory(folder.resolve("vote.next"));

    file.savingOnce(() -> vote(file));

    assertThat(latch.isBlown()).isTrue();
    assertThat(file.getTerm()).isZero();
  }

  private static boolean vote(VoteFile file) {
    return file.setTermAndVotedFor(7, PeerId.emptyPeer()) && file.setVotedFor(CANDIDATE);
  }
}
