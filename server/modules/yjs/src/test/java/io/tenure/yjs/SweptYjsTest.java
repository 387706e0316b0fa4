package io.tenure.yjs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.MemoryState;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.RoomDocument;
import io.tenure.runtime.Sweeps;
import io.tenure.runtime.alarms.AlarmTable;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The built-in room, whose only content is the letter x. */
class SweptYjsTest {
  private static final int LETTERS_PER_EDIT = 60_000;
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private final RoomDocument.Factory documents = RoomDocument.Factory.load();
  private final ObjectType.Instance room = new YjsType().newInstance("yjs/x");
  private final MemoryState state = new MemoryState();
  private long nowMillis = 1_000_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void allButOneEditsLettersAreDeleted_onlyThoseStayStored_andTheAlarmEnds(int edits) {
    type(edits + 1);
    assertThat(alarm()).isEmpty();

    send(Updates.typing(1, 0, 0, edits * LETTERS_PER_EDIT));
    pass(HOUR_MILLIS);

    assertThat(storedBytes()).isBetween(LETTERS_PER_EDIT, 3 * LETTERS_PER_EDIT / 2);
    assertThat(alarm()).isEmpty();
  }

  @Test
  void theRoomIsNeverQuiet_itIsSweptAfterAnHour() {
    type(1);
    send(Updates.typing(1, 0, 0, LETTERS_PER_EDIT));
    int clock = 0;

    for (; clock < HOUR_MILLIS / 4_000; clock++) {
      assertThat(alarm()).isPresent();
      send(Updates.typing(2, clock, 1, 0));
      pass(4_000);
    }

    assertThat(alarm()).isEmpty();
    assertThat(storedBytes()).isLessThan(LETTERS_PER_EDIT / 10);
  }

  private void type(int edits) {
    for (long i = 0; i < edits; i++) {
      send(Updates.typing(1, i * LETTERS_PER_EDIT, LETTERS_PER_EDIT, 0));
    }
  }

  private void pass(long millis) {
    long endMillis = nowMillis + millis;
    while (alarm().filter(it -> it.nextMillis() <= endMillis).isPresent()) {
      nowMillis = Math.max(nowMillis, alarm().orElseThrow().nextMillis());
      AlarmTable.readFrom(state).without(AlarmTable.SWEEP).writeTo(state);
      assertThat(documents.sweep(state, new Sweeps.Moment(nowMillis, 0, true)))
          .containsInstanceOf(Outcome.Returned.class);
    }
    nowMillis = endMillis;
  }

  private Optional<AlarmTable.Entry> alarm() {
    return AlarmTable.readFrom(state).find(AlarmTable.SWEEP);
  }

  private int storedBytes() {
    var end = ByteString.copyFrom(new byte[] {-1});
    return state.range(ByteString.EMPTY, end, Integer.MAX_VALUE, false).stream()
        .mapToInt(row -> row.getValue().size())
        .sum();
  }

  private void send(ByteString update) {
    String json =
        "{\"update\":\"%s\"}".formatted(Base64.getEncoder().encodeToString(update.toByteArray()));
    assertThat(room.run("edit", new Arguments(ByteString.copyFromUtf8(json), false), state))
        .isInstanceOf(Outcome.Returned.class);
  }
}
