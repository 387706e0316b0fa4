import io.tenure.api.*;
import java.util.*;

/** Each order leaves saved work of every kind. The object "archive" counts what comes of it. */
public final class Orders extends DurableObject {
  record Ship(String id, boolean waitsForUpgrade) implements Effect {
    public String run(Context context) throws InterruptedException {
      do Thread.sleep(200); while (waitsForUpgrade && context.config("build").equals("old"));
      return id;
    }
  }

  public record Parcel(String id, List<Integer> sizes, Json label) {}

  private final Cell<Long> placed = cell("placed", 0L);
  private final DurableMap<Long> counts = map("counts", Long.class);
  private final DurableMap<Parcel> parcels = map("parcels", Parcel.class);

  public long place(String id, boolean waitsForUpgrade, Json label) {
    parcels.put(id, new Parcel(id, List.of(1, 2), label));
    object(Orders.class, "archive").send(Orders::count, "message " + id);
    startEffect(new Ship(id, waitsForUpgrade));
    setAlarm(id, now().plusSeconds(waitsForUpgrade ? 30 : 2));
    return placed.update(n -> n + 1);
  }

  /** The old build takes a second for each of these messages, so they are still waiting when it stops. */
  public void flood(int messages) {
    for (int i = 0; i < messages; i++) object(Orders.class, "slow").send(Orders::countSlowly, "message " + i);
  }

  public void countSlowly(String what) throws InterruptedException {
    if (config("build").equals("old")) Thread.sleep(1000);
    count(what);
  }

  public void count(String what) { counts.put(what, Objects.requireNonNullElse(counts.get(what), 0L) + 1); }

  @Override
  protected void onAlarm(Alarm alarm) { object(Orders.class, "archive").call(Orders::count, "alarm " + alarm.name()); }

  @Override
  protected void onEffect(EffectResult result) { object(Orders.class, "archive").call(Orders::count, "effect " + result.value().as(String.class)); }

  @ReadOnly
  public long placed() { return placed.get(); }

  @ReadOnly
  public Map<String, Parcel> parcels() { return parcels.all(); }

  @ReadOnly
  public Map<String, Long> counts() { return counts.all(); }
}
