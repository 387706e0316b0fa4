package io.tenure.simulation;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import java.util.List;

/** Has rows, events and an alarm, so that a transfer has some of everything to carry. */
public final class Locker extends DurableObject {
  public record Contents(List<String> items, long changes, long rings) {}

  private final DurableMap<String> items = map("items", String.class);
  private final Cell<Long> rings = cell("rings", 0L);

  public long put(String item) {
    items.put(item, item);
    return emit(item);
  }

  public long remove(String item) {
    items.remove(item);
    return emit(item);
  }

  public long clear(String item) {
    items.clear();
    return emit(item);
  }

  /** Each alarm has a name of its own, so that none replaces another. */
  public long remind(String item) {
    long change = emit(item);
    setAlarm("after-" + change, now().plusSeconds(change % 12));
    return change;
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    rings.update(count -> count + 1);
  }

  @ReadOnly
  public Contents contents() {
    return new Contents(List.copyOf(items.all().keySet()), lastEvent(), rings.get());
  }
}
