import io.tenure.api.*;
import java.util.*;

/** Runs a client's list of steps on cells, maps, a log and alarms. Its events' numbers give the order of its turns, through deletions too. */
public final class Box extends DurableObject {
  public record Step(String op, int field, String key, String other, int n, String tag) {}

  public record Answer(long seq, List<Object> results) {}

  private final List<Cell<String>> cells = List.of(cell("c0", ""), cell("c1", ""), cell("c2", ""));
  private final List<DurableMap<String>> maps = List.of(map("m", String.class), map("m1", String.class), map("", String.class));
  private final DurableLog<String> log = log("log", String.class, 40);

  public Answer run(List<Step> steps, boolean fails) {
    List<Object> results = apply(steps);
    long seq = emit(0);
    if (fails) throw new Rejected("as asked");
    return new Answer(seq, results);
  }

  @ReadOnly
  public Answer look(List<Step> steps) { return new Answer(lastEvent(), apply(steps)); }

  @Override
  protected void onAlarm(Alarm alarm) {}

  private List<Object> apply(List<Step> steps) {
    List<Object> results = new ArrayList<>();
    for (Step step : steps) {
      DurableMap<String> map = maps.get(step.field);
      String value = step.tag + ":" + "x".repeat(step.n);
      Object result = null;
      switch (step.op) {
        case "set" -> cells.get(step.field).set(value);
        case "cell" -> result = brief(cells.get(step.field).get());
        case "put" -> map.put(step.key, value);
        case "fill" -> { for (int i = 0; i < 150; i++) map.put(step.key + i, value); }
        case "remove" -> map.remove(step.key);
        case "pop" -> map.from(step.key).first(step.n).keySet().forEach(map::remove);
        case "get" -> result = brief(map.get(step.key));
        case "size" -> result = map.size();
        case "clear" -> map.clear();
        case "first" -> result = brief(map.after(step.key).first(step.n));
        case "last" -> result = brief(map.before(step.key).last(step.n));
        case "between" -> result = brief(map.from(step.key).before(step.other).last(step.n));
        case "prefix" -> result = brief(map.withPrefix(step.key).all());
        case "append" -> result = log.append(value);
        case "tail" -> result = log.last(step.n).stream().map(Box::brief).toList();
        case "alarm" -> setAlarm(step.key, java.time.Instant.ofEpochSecond(4_000_000_000L + step.n));
        case "unalarm" -> clearAlarm(step.key);
        case "when" -> result = alarmTime(step.key).map(it -> it.getEpochSecond() - 4_000_000_000L).orElse(null);
        case "delete" -> deleteObject();
        default -> throw new IllegalArgumentException(step.op);
      }
      results.add(result);
    }
    return results;
  }

  private static String brief(String value) {
    return value == null || value.isEmpty() ? value : value.substring(0, value.indexOf(':') + 1) + (value.length() - value.indexOf(':') - 1);
  }

  private static String brief(Map<String, String> entries) {
    var text = new StringBuilder();
    entries.forEach((key, value) -> text.append(key).append('=').append(brief(value)).append(','));
    return entries.size() + "#" + text.toString().hashCode();
  }
}
