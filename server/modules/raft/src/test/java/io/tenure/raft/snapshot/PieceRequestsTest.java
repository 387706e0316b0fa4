package io.tenure.raft.snapshot;

import static io.tenure.raft.snapshot.PieceRequests.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.wire.CheckpointMessage.File;
import io.tenure.wire.CheckpointMessage.Piece;
import io.tenure.wire.CheckpointMessage.PieceWanted;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class PieceRequestsTest {
  private static final ByteString DATA = ByteString.copyFrom(new byte[PIECE_BYTES]);
  private static final long ROUND_TRIP_NANOS = Duration.ofMillis(150).toNanos();

  @Test
  void manyDownloadsShareASlowLink_fewPiecesCrossItTwice() {
    long stepNanos = Duration.ofMillis(500).toNanos();
    Map<PieceRequests, Long> heardNanos = new LinkedHashMap<>();
    for (int i = 0; i < 12; i++) {
      heardNanos.put(new PieceRequests(List.of(file(50L * PIECE_BYTES)), _ -> 0), 0L);
    }
    Queue<Map.Entry<PieceRequests, PieceWanted>> link = new ArrayDeque<>();

    // The link carries one piece in each step, and 600 are needed.
    for (long nowNanos = 0; nowNanos < 700 * stepNanos; nowNanos += stepNanos) {
      for (PieceRequests download : List.copyOf(heardNanos.keySet())) {
        if (nowNanos - heardNanos.get(download) >= download.patienceNanos()) {
          download.timedOut();
          heardNanos.put(download, nowNanos);
        }
        download.due(nowNanos).forEach(wanted -> link.add(Map.entry(download, wanted)));
      }
      var next = link.poll();
      if (next != null) {
        next.getKey().arrived(answer(next.getValue()), nowNanos);
        heardNanos.put(next.getKey(), nowNanos);
      }
    }

    assertThat(heardNanos.keySet()).allMatch(PieceRequests::isDone);
  }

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
