package io.tenure.simulation;

import io.tenure.api.Alarm;
import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.TypeOf;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Plays a script, in which it changes itself and calls other actors. */
public final class Actor extends DurableObject {
  /** The script is for the target, if the deed has one. */
  public record Deed(String kind, String target, List<Deed> script) {}

  record Errand(String note) implements Effect {
    @Override
    public String run(Context context) {
      return "done";
    }
  }

  private final Cell<Long> total = cell("total", 0L);
  private final DurableMap<String> bulk = map("bulk", String.class);
  private final Cell<List<Deed>> planned = cell("planned", new TypeOf<List<Deed>>() {}, List.of());
  private final DurableLog<Integer> attempts = log("attempts", Integer.class);
  private long addedInMemory;

  static Deed deed(String kind, Deed... script) {
    return deed(kind, "", script);
  }

  static Deed deed(String kind, String target, Deed... script) {
    return new Deed(kind, target, List.of(script));
  }

  static Deed add() {
    return deed("add");
  }

  static Deed call(String target, Deed... script) {
    return deed("call", target, script);
  }

  /** Returns what it has read, and the codes of the failures that it has caught. */
  public String play(List<Deed> script) {
    var seen = new StringBuilder();
    for (Deed deed : script) {
      ObjectRef<Actor> other = object(Actor.class, deed.target);
      switch (deed.kind) {
        case "add" -> {
          total.update(it -> it + 1);
          addedInMemory++;
        }
        case "call" -> seen.append(other.call(Actor::play, deed.script));
        case "call independently" ->
            seen.append(other.independently().call(Actor::play, deed.script));
        case "pass total" -> other.independently().call(Actor::addMany, total.get());
        case "read" -> seen.append(other.call(Actor::total));
        case "try" -> seen.append(attempt(other, deed.script));
        case "reject" -> throw new Rejected("no");
        case "reject if zero" -> {
          if (total.get() == 0) {
            throw new Rejected("not yet");
          }
        }
        case "emit" -> emit(total.get());
        case "send" -> other.send(Actor::play, deed.script);
        case "pass effect's key" -> {
          String key = startEffect(new Errand(""));
          seen.append(other.call(Actor::echo, key).equals(key));
        }
        case "start 5 MB of effects" ->
            IntStream.range(0, 5).forEach(_ -> startEffect(new Errand("x".repeat(1_000_000))));
        case "send 9,999" -> IntStream.range(0, 9_999).forEach(_ -> other.send(Actor::addMany, 1L));
        case "delete" -> deleteObject();
        case "write 6 MB" ->
            IntStream.range(0, 6).forEach(_ -> bulk.put("" + bulk.size(), "x".repeat(1_000_000)));
        case "alarm" -> {
          planned.set(deed.script);
          setAlarm("play", now());
        }
        default -> throw new IllegalArgumentException(deed.kind);
      }
    }
    return seen.toString();
  }

  private static String attempt(ObjectRef<Actor> other, List<Deed> script) {
    try {
      return other.within(Duration.ofSeconds(2)).call(Actor::play, script);
    } catch (Rejected _) {
      return "rejected";
    } catch (CallFailed failed) {
      return failed.code();
    }
  }

  public String echo(String text) {
    return text;
  }

  public void addMany(long count) {
    total.update(it -> it + count);
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    play(planned.get());
    attempts.append(alarm.attempt());
  }

  @ReadOnly
  public long total() {
    return total.get();
  }

  @ReadOnly
  public long addedInMemory() {
    return addedInMemory;
  }

  @ReadOnly
  public long events() {
    return lastEvent();
  }

  @ReadOnly
  public long bulkChars() {
    return bulk.all().values().stream().mapToLong(String::length).sum();
  }

  @ReadOnly
  public List<Integer> attempts() {
    return attempts.last(100);
  }
}
