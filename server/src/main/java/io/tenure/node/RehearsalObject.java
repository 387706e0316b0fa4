package io.tenure.node;

import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.ReadOnly;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The only type in a {@link Rehearsal}. It uses each common kind of state, and emits events. */
public final class RehearsalObject extends DurableObject {
  /** An entry of the log, which is also an event. */
  public record Note(long number, String text) {}

  private final Cell<Long> total = cell("total", 0L);
  private final DurableLog<Note> notes = log("notes", Note.class, 100);
  private final DurableMap<Json> entries = map("entries", Json.class);

  public long add(long by) {
    return total.update(value -> value + by);
  }

  @ReadOnly
  public long get() {
    return total.get();
  }

  /** Makes a transaction with another object, and sends it a message. */
  public long pay(String to) {
    var other = object("rehearsal-object", to);
    other.send("add", Map.of("by", 1));
    return add(other.call("add", Map.of("by", 1)).as(Long.class) % 2);
  }

  public Note post(String text) {
    var note = new Note(lastEvent() + 1, text);
    emit(note);
    notes.append(note);
    return note;
  }

  @ReadOnly
  public List<Note> last(Optional<Integer> limit) {
    return notes.last(limit.orElse(1));
  }

  public long put(String id, Json value) {
    entries.put(id, value);
    return emit(value);
  }

  @ReadOnly
  public Map<String, Json> all() {
    return entries.all();
  }
}
