import io.tenure.api.*;
import java.util.Map;

/** Runs an effect of four seconds, and then tells another errand. */
public final class Errand extends DurableObject {
  record Slow(String tell) implements Effect {
    @Override
    public String run(Context context) throws Exception {
      Thread.sleep(4000);
      return "done";
    }
  }

  private final Cell<Integer> reports = cell("reports", 0);

  public void start(String tell) {
    startEffect(new Slow(tell));
  }

  @Override
  protected void onEffect(EffectResult result) {
    object("errand", ((Slow) result.effect()).tell()).send("report", Map.of());
  }

  public void report() {
    reports.update(count -> count + 1);
  }

  public void remind() {
    setAlarm("reminder", now());
  }

  @Override
  protected void onAlarm(Alarm alarm) {}

  @ReadOnly
  public int reports() {
    return reports.get();
  }
}
