package io.tenure.mill;

import io.tenure.api.Connection;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * A counter whose value is the number of its last event. It notes each number in a map, clears the
 * map at every seventh, and deletes itself at every tenth. So its value must keep rising through
 * deletions, and it answers -1 if the map holds anything but the numbers since then. It also sends
 * each number to the socket that caused it.
 */
public final class Scratchpad extends DurableObject {
  private final DurableMap<Long> notes = map("notes", Long.class);

  /** Always adds 1. The parameter lets it take the same calls as a counter. */
  public long add(long by) {
    long number = emit(by);
    if (number % 10 == 0) {
      deleteObject();
    } else if (number % 7 == 0) {
      notes.clear();
    } else {
      notes.put("%019d".formatted(number), number);
    }
    callingSocket().ifPresent(socket -> sendTo(socket, Map.of("socket", socket, "number", number)));
    return get();
  }

  /** Admits everybody, but only after a turn, which faults can interrupt. */
  @Override
  protected void onConnect(Connection connection) {
    sendTo(connection.socket(), Map.of("socket", connection.socket(), "number", 0));
  }

  @ReadOnly
  public long get() {
    long value = lastEvent();
    long lastEmptied = Math.max(value - value % 10, value - value % 7);
    List<Long> expected = LongStream.rangeClosed(lastEmptied + 1, value).boxed().toList();
    boolean isSound =
        List.copyOf(notes.all().values()).equals(expected) && notes.size() == expected.size();
    return isSound ? value : -1;
  }
}
