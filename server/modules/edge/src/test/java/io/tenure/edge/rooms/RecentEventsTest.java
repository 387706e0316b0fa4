package io.tenure.edge.rooms;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Event;
import io.tenure.flow.ByteBudget;
import io.tenure.flow.Limiter;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecentEventsTest {
  private static final ByteString MEGABYTE = ByteString.copyFrom(new byte[1_000_000]);

  private static final long LANE_BYTES = 32 << 20;

  private final Limiter lane = new ByteBudget(0, LANE_BYTES, LANE_BYTES).newLimiter();

  @Test
  void roomOutgrowsItsBound_theOldestGo() {
    assertThat(keptBy(roomWith(10))).containsExactly(7L, 8L, 9L, 10L);
  }

  @Test
  void eventIsKeptAgainAndAgain_itCountsOnce() {
    RecentEvents room = roomWith(4);

    room.keep(new Event(4, MEGABYTE));

    assertThat(keptBy(room)).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void roomsTogetherOutgrowTheLane_newcomersKeepNothingUntilOneCloses() {
    long fitting = LANE_BYTES / MEGABYTE.size();
    List<RecentEvents> rooms = Stream.generate(() -> roomWith(1)).limit(2 * fitting).toList();

    assertThat(rooms.stream().filter(room -> room.get(1) != null).count())
        .isBetween(fitting - 1, fitting);

    rooms.getFirst().clear();

    assertThat(keptBy(roomWith(1))).containsExactly(1L);
  }

  private RecentEvents roomWith(int events) {
    var room = new RecentEvents(lane);
    LongStream.rangeClosed(1, events).forEach(number -> room.keep(new Event(number, MEGABYTE)));
    return room;
  }

  private static List<Long> keptBy(RecentEvents room) {
    return LongStream.rangeClosed(1, 10).filter(n -> room.get(n) != null).boxed().toList();
  }
}
