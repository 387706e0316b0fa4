package io.tenure.raft.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.tenure.raft.Internals;
import io.tenure.wire.CheckpointMessage.File;
import io.tenure.wire.CheckpointMessage.Listing;
import io.tenure.wire.CheckpointMessage.Piece;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartialCheckpointTest {
  private static final File FILE = File.newBuilder().setName("1.sst").setSizeBytes(300).build();
  private static final Listing LISTING = Listing.newBuilder().addFiles(FILE).build();

  @TempDir Path folder;

  @Test
  void syncFails_theNextAttemptKeepsOnlyWhatAnEarlierSyncCovered() throws IOException {
    try (var first = new PartialCheckpoint(folder, LISTING)) {
      first.write(pieceAt(0));
    }
    var second = new PartialCheckpoint(folder, LISTING);
    second.write(pieceAt(100));
    Internals.<FileChannel>field(second, "open").close();
    assertThatIOException().isThrownBy(second::close);

    try (var third = new PartialCheckpoint(folder, LISTING)) {
      assertThat(third.heldBytes(FILE)).isEqualTo(100);
      assertThat(folder.resolve(FILE.getName())).hasSize(100);
    }
  }

  @Test
  void peerHasAnotherFileOfThatName_nothingOfTheFirstIsKept() throws IOException {
    try (var first = new PartialCheckpoint(folder, LISTING)) {
      first.write(pieceAt(0));
    }
    File other = FILE.toBuilder().setModifiedNanos(1).build();

    try (var second = new PartialCheckpoint(folder, Listing.newBuilder().addFiles(other).build())) {
      assertThat(second.heldBytes(other)).isZero();
    }
  }

  private static Piece pieceAt(long offset) {
    return Piece.newBuilder()
        .setFile(FILE.getName())
        .setOffset(offset)
        .setData(ByteString.copyFrom(new byte[100]))
        .build();
  }
}
