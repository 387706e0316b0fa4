package io.tenure.raft.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointDownloadTest {
  @Test
  void downloadFromAnEarlierLeaderIsKeptOnlyWhileTheDiskHasRoom(@TempDir Path incoming)
      throws IOException {
    Path earlier = Files.createDirectory(incoming.resolve("a"));
    Path present = Files.createDirectory(incoming.resolve("b"));

    CheckpointDownload.deleteOtherDownloadsUnlessRoomFor(1, present);
    assertThat(Folders.list(incoming)).containsExactly(earlier, present);

    CheckpointDownload.deleteOtherDownloadsUnlessRoomFor(Long.MAX_VALUE, present);
    assertThat(Folders.list(incoming)).containsExactly(present);
  }
}
