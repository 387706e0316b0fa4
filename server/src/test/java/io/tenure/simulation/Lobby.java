package io.tenure.simulation;

import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Presence;
import io.tenure.api.ReadOnly;
import java.util.List;

/** Stores who is here, and counts each change that contradicts those before it. */
public final class Lobby extends DurableObject {
  public record Summary(List<String> here, long leaves, long contradictions) {}

  private final DurableMap<Boolean> here = map("here", Boolean.class);
  private final Cell<Long> leaves = cell("leaves", 0L);
  private final Cell<Long> contradictions = cell("contradictions", 0L);

  /** Public, which must not let clients call it. */
  @Override
  public void onPresence(Presence change) {
    if (change.first()) {
      here.all().keySet().forEach(here::remove);
    }
    for (String id : change.left()) {
      expect(here.containsKey(id));
      here.remove(id);
      leaves.update(count -> count + 1);
    }
    for (String id : change.joined()) {
      expect(!here.containsKey(id));
      here.put(id, true);
    }
    expect(here.all().size() == change.count());
  }

  private void expect(boolean isSo) {
    if (!isSo) {
      contradictions.update(count -> count + 1);
    }
  }

  @ReadOnly
  public Summary summary() {
    return new Summary(List.copyOf(here.all().keySet()), leaves.get(), contradictions.get());
  }
}
