package io.tenure.raft.snapshot;

import static io.tenure.raft.snapshot.PieceRequests.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.wire.CheckpointMessage.File;
import io.tenure.wire.CheckpointMessage.Piece;
import io.tenure.wire.CheckpointMessage.PieceWanted;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PieceRequestsTest {
  private static final ByteString DATA = ByteString.copyFrom(new byte[PIECE_BYTES]);
  private static final long ROUND_TRIP_NANOS = Duration.ofMillis(150).toNanos();

  @Test
  void linkIsLongAndFast_manyPiecesTravelInEachRoundTrip() {
    PieceRequests requests = new PieceRequests(List.of(file(200 << 20)), _ -> 0);

    long nowNanos = 0;
    while (!requests.isDone()) {
      List<PieceWanted> due = requests.due(nowNanos);
      nowNanos += ROUND_TRIP_NANOS;
      for (PieceWanted wanted : due) {
        assertThat(requests.arrived(answer(wanted), nowNanos)).isTrue();
      }
    }

    assertThat(nowNanos / ROUND_TRIP_NANOS).as("round trips for 1,600 pieces").isLessThan(40);
  }

  @Test
  void pieceIsLost_thoseAfterItAreNotTaken_andItIsAskedForAgain() {
    PieceRequests requests = new PieceRequests(List.of(file(9 * PIECE_BYTES)), _ -> 7);
    PieceWanted first = requests.due(0).getFirst();
    assertThat(first.getOffset()).isEqualTo(7);
    requests.arrived(answer(first), 0);
    List<PieceWanted> next = requests.due(0);

    assertThat(requests.arrived(answer(next.get(1)), 0)).isFalse();
    assertThat(requests.arrived(answer(first), 0)).isFalse();
    requests.timedOut();

    assertThat(requests.due(0)).containsExactly(next.getFirst());
  }

  private static File file(long sizeBytes) {
    return File.newBuilder().setName("1.sst").setSizeBytes(sizeBytes).build();
  }

  private static Piece answer(PieceWanted wanted) {
    return Piece.newBuilder()
        .setFile(wanted.getFile())
        .setOffset(wanted.getOffset())
        .setData(DATA.substring(0, wanted.getLength()))
        .build();
  }
}
