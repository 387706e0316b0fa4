package io.tenure.mill;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.time.Instant;

/**
 * A counter that sets an alarm for each addition. Every alarm must take effect exactly once, so in
 * the end their sum is that of the numbers from 1 up to the total.
 */
public final class Timer extends DurableObject {
  /** What the alarms have done so far, beside the total that they have to match. */
  public record Rings(long total, long count, long sum, long early) {}

  private final Cell<Long> total = cell("total", 0L);
  private final Cell<Rings> rings = cell("rings", new Rings(0, 0, 0, 0));

  public long add(long by, Instant at) {
    long number = total.update(n -> n + by);
    setAlarm(Long.toString(number), at);
    return number;
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    long number = Long.parseLong(alarm.name());
    int early = now().isBefore(alarm.time()) ? 1 : 0;
    rings.update(old -> new Rings(0, old.count + 1, old.sum + number, old.early + early));
    // A retry is timed by the clock, so one that has jumped ahead would put it off for that long.
    boolean isOnTime = now().isBefore(alarm.time().plusSeconds(5));
    if (number % 10 == 0 && alarm.attempt() == 1 && isOnTime) {
      throw new Rejected("every tenth alarm fails once, on purpose");
    }
  }

  @ReadOnly
  public long get() {
    return total.get();
  }

  @ReadOnly
  public Rings rings() {
    Rings sofar = rings.get();
    return new Rings(total.get(), sofar.count, sofar.sum, sofar.early);
  }
}
