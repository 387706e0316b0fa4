import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import java.time.Duration;

/** Ticks twenty times a second, and emits how many microseconds late each tick was. */
public final class Game extends DurableObject {
  private final Cell<Long> ticksLeft = cell("ticksLeft", 0L);

  public void start(long ticks) {
    ticksLeft.set(ticks);
    setAlarm("tick", now());
  }

  @Override
  protected void onAlarm(Alarm tick) {
    emit(Duration.between(tick.time(), now()).toNanos() / 1000);
    if (ticksLeft.update(it -> it - 1) > 0) {
      setAlarm("tick", tick.time().plusMillis(50));
    }
  }
}
