package io.tenure.simulation;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import java.util.List;

/** Every change emits an event, whose number shows where the change fell among the others. */
public final class Shelf extends DurableObject {
  public record Receipt(long number, long size, long puts) {}

  private final DurableMap<String> items = map("items", String.class);
  private final Cell<Long> puts = cell("puts", 0L);

  public Receipt put(String id) {
    items.put(id, id);
    puts.update(count -> count + 1);
    return receipt();
  }

  public Receipt remove(String id) {
    items.remove(id);
    return receipt();
  }

  public Receipt clear(String id) {
    items.clear();
    return receipt();
  }

  public Receipt delete(String id) {
    deleteObject();
    return new Receipt(emit(0), 0, 0);
  }

  public void remind() {
    setAlarm("reminder", now().plusSeconds(5));
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    items.put("reminded", "");
  }

  @ReadOnly
  public List<String> ids() {
    return List.copyOf(items.all().keySet());
  }

  private Receipt receipt() {
    return new Receipt(emit(0), items.size(), puts.get());
  }
}
