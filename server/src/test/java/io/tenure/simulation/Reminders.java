package io.tenure.simulation;

import io.tenure.api.Alarm;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.time.Instant;
import java.util.Map;

/** Keeps, beside each alarm, a record of what has become of it. */
public final class Reminders extends DurableObject {
  /** {@code rungMillis} is the true time of the latest ring. */
  public record Fate(
      long setForMillis,
      int failuresWanted,
      boolean isSet,
      int rings,
      int attempt,
      long rungMillis) {}

  private final DurableMap<Fate> fates = map("fates", Fate.class);

  public void set(String name, long at, int failures) {
    setAlarm(name, Instant.ofEpochMilli(at));
    fates.put(name, new Fate(at, failures, true, 0, 0, 0));
  }

  public void setMany(int count, long at) {
    for (int i = 0; i < count; i++) {
      set("n" + i, at, 0);
    }
  }

  public void setAndReject(String name, long at, int failures) {
    set(name, at, failures);
    throw new Rejected("rolled back");
  }

  public void clear(String name) {
    clearAlarm(name);
    fates.remove(name);
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    Fate fate = fates.get(alarm.name());
    if (fate == null || fate.setForMillis != alarm.time().toEpochMilli()) {
      fates.put("ghost of " + alarm.name(), new Fate(0, 0, false, -1, 0, 0));
      return;
    }
    fates.put(
        alarm.name(),
        new Fate(
            fate.setForMillis,
            fate.failuresWanted,
            false,
            fate.rings + 1,
            alarm.attempt(),
            now().toEpochMilli()));
    if (alarm.attempt() <= fate.failuresWanted) {
      throw new Rejected("not yet");
    }
  }

  @ReadOnly
  public Map<String, Fate> fates() {
    return fates.all();
  }
}
