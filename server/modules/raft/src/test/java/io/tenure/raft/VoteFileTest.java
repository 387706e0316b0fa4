package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.raft.core.Vote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoteFileTest {
  @ParameterizedTest
  @CsvSource({"b, 2 7 b:1", "d#2, 2 7 d:3", ", 2 7 0.0.0.0:0"})
  void aVote_isSavedAsEarlierReleasesReadIt(String candidate, String line, @TempDir Path folder)
      throws IOException {
    var vote = new Vote(7, Optional.ofNullable(candidate).map(ReplicaId::parse));
    new VoteFile(folder).save(vote);
    assertThat(Files.readString(folder.resolve("vote"))).endsWith(" " + line + "\n");
    assertThat(new VoteFile(folder).load()).isEqualTo(vote);
  }
}
