package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.wire.CheckpointMessage.Piece;
import io.tenure.wire.RaftMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replica c has lost its disk, and its download of a checkpoint stops half way. */
class RefillTest extends GroupTestBase {
  private static final int SHARD_BYTES = 4 << 20;
  private static final int LINE_BYTES = 64 << 10;

  private final AtomicLong deliveredBytes = new AtomicLong();
  private volatile long deliverableBytes = SHARD_BYTES / 2;

  @BeforeEach
  void stallHalfWay() throws IOException {
    group.stop("c");
    group.wipe("c");
    Random random = new Random(1);
    List<String> lines = new ArrayList<>();
    for (int bytes = 0; bytes < SHARD_BYTES; bytes += LINE_BYTES) {
      byte[] noise = new byte[LINE_BYTES / 2];
      random.nextBytes(noise);
      lines.add(HexFormat.of().formatHex(noise));
    }
    group.write("a", lines);
    group.writePastCheckpoints("a", 3);
    group.network.tamper(this::limitPieces);
    group.start("c");
    await().until(() -> fetchedBytes() >= SHARD_BYTES / 2);
  }

  @Test
  void replicaRestarts_itCarriesOnWhereItWas_andLeavesNoFilesBehind() {
    long totalBytes = catchUp().total();
    group.stop("c");

    group.start("c");

    // Its listing has come, and so have all the pieces that the last process had asked for.
    await().until(() -> fetchedBytes() >= SHARD_BYTES / 2);
    deliverableBytes = Long.MAX_VALUE;
    group.awaitAllSavedOn("c");
    assertThat(deliveredBytes.get()).isLessThan(totalBytes + SHARD_BYTES / 4);
    group.write("a", 1);
    await().until(() -> Files.notExists(group.folder("c").resolve("incoming")));
  }

  @Test
  void manyIntervalsOfLogAreWrittenMeanwhile_theLeaderKeepsThem_soOneCheckpointIsEnough() {
    long checkpoints = group.status("a").checkpoints();
    long followersCheckpoints = group.status("b").checkpoints();
    await()
        .until(
            () -> {
              group.write("a", 20);
              return group.status("b").checkpoints() >= followersCheckpoints + 4;
            });
    long appliedIndex = group.status("b").appliedIndex();
    await().until(() -> group.status("a").appliedIndex() >= appliedIndex);
    assertThat(group.status("a").checkpoints()).isEqualTo(checkpoints);

    deliverableBytes = Long.MAX_VALUE;

    group.awaitAllSavedOn("c");
    await().until(() -> group.status("c").catchUp().isEmpty());
    assertThat(group.status("c").checkpointsInstalled()).isEqualTo(1);
    group.writePastCheckpoints("a", 2);
  }

  @Test
  void nothingMoreArrives_theStatusShowsWhereItStands_andForHowLong() {
    await().until(() -> catchUp().idleFor().compareTo(Duration.ofSeconds(1)) > 0);

    assertThat(catchUp().stage()).isEqualTo(CatchUp.Stage.FETCHING_CHECKPOINT);
    assertThat(catchUp().done()).isLessThan(catchUp().total());
    assertThat(group.status("b").catchUp()).isEmpty();
  }

  @Test
  void leaderChanges_theNewOneRefillsIt() {
    group.awaitAllSavedOn("b");
    group.node("a").stopLeading();
    group.awaitLeader("b");

    deliverableBytes = Long.MAX_VALUE;

    group.write("b", 1);
    group.awaitAllSavedOn("c");
  }

  private CatchUp catchUp() {
    return group.status("c").catchUp().orElseThrow();
  }

  private long fetchedBytes() {
    return group
        .status("c")
        .catchUp()
        .filter(it -> it.stage() == CatchUp.Stage.FETCHING_CHECKPOINT)
        .map(CatchUp::done)
        .orElse(0L);
  }

  private Message limitPieces(Message message) {
    Piece piece = ((RaftMessage) message).getCheckpoint().getPiece();
    if (!piece.getData().isEmpty() && deliveredBytes.get() >= deliverableBytes) {
      return RaftMessage.getDefaultInstance();
    }
    deliveredBytes.addAndGet(piece.getData().size());
    return message;
  }
}
