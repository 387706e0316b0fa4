import io.tenure.api.*;
import java.time.Duration;

/** Runs the steps that it is given, and returns the sizes that it has seen. */
public final class Drawer extends DurableObject {
  private final DurableMap<Integer> a = map("a", Integer.class);
  private final DurableMap<Integer> b = map("b", Integer.class);
  private final Cell<Integer> cell = cell("cell", 0);

  @Override
  protected void onAlarm(Alarm alarm) {}

  public String run(String steps) {
    var seen = new StringBuilder();
    for (String step : steps.split(" ")) {
      DurableMap<Integer> map = step.endsWith("B") ? b : a;
      switch (step.substring(0, step.length() - 1)) {
        case "size" -> seen.append(map.size());
        case "scan" -> seen.append(map.first(9).size());
        case "clear" -> map.clear();
        case "put1", "put2" -> map.put(step.substring(3, 4), 1);
        case "remove1" -> map.remove("1");
        case "delete" -> deleteObject();
        case "set" -> cell.set(1);
        case "emit" -> emit(1);
        case "alarm" -> setAlarm("x", now().plus(Duration.ofDays(1)));
        case "send" -> object(Drawer.class, "sink").send(Drawer::run, "scanA");
        default -> throw new Rejected(step);
      }
    }
    return seen.toString();
  }
}
