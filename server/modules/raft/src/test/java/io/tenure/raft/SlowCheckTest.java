package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.Message;
import io.tenure.wire.CheckpointMessage;
import io.tenure.wire.RaftMessage;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Replica c has lost its disk, and takes long to check the checkpoint that it has fetched. */
@EnabledOnOs(OS.LINUX)
class SlowCheckTest extends GroupTestBase {
  /** A leader keeps its log for five seconds after it has last heard of a small download. */
  private static final Duration CHECK = Duration.ofSeconds(8);

  private final Set<Long> fetchedIndexes = ConcurrentHashMap.newKeySet();
  private volatile boolean holdsBackTheLastFile = true;

  @Test
  void writesGoOnDuringTheCheck_theLeaderKeepsItsLog_soOneCheckpointIsEnough() throws Exception {
    group.stop("c");
    group.wipe("c");
    group.writePastCheckpoints("a", 3);
    long term = group.status("a").term();
    group.network.tamper(this::watchPieces);
    group.start("c");
    // A download's folder has the name of its sender, in hexadecimal.
    Path current = group.folder("c").resolve("incoming/61/CURRENT");
    await().until(() -> current.toFile().length() > 0);

    try (Closeable _ = stallReadsOf(current)) {
      holdsBackTheLastFile = false;
      await().until(() -> !fetchedIndexes.isEmpty());
      await().pollDelay(CHECK).until(() -> true);
      long checkpoints = group.status("b").checkpoints();
      await()
          .until(
              () -> {
                group.write("a", 20);
                return group.status("b").checkpoints() >= checkpoints + 3;
              });
    }

    group.awaitAllSavedOn("c");
    assumeTrue(group.status("a").term() == term, "another leader would send its own checkpoint");
    assertThat(fetchedIndexes).hasSize(1);
  }

  private Message watchPieces(Message message) {
    CheckpointMessage checkpoint = ((RaftMessage) message).getCheckpoint();
    if (checkpoint.getPiece().getFile().equals("seal")) {
      if (holdsBackTheLastFile) {
        return RaftMessage.getDefaultInstance();
      }
      fetchedIndexes.add(checkpoint.getIndex());
    }
    return message;
  }

  /** Replaces the file by a pipe, which gives its bytes only when the result is closed. */
  private static Closeable stallReadsOf(Path file) throws IOException, InterruptedException {
    byte[] bytes = Files.readAllBytes(file);
    Files.delete(file);
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    var pipe = new RandomAccessFile(file.toFile(), "rw");
    return () -> {
      try (pipe) {
        Files.move(Files.write(file.resolveSibling("restored"), bytes), file, ATOMIC_MOVE);
        pipe.write(bytes);
      }
    };
  }
}
