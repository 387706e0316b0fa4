package io.tenure.simulation;

import io.tenure.api.Alarm;
import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.TypeOf;
import io.tenure.simulation.Actor.Deed;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/** Plays a script like an {@link Actor}, and passes on what it has seen or drawn. */
public final class Cashier extends DurableObject {
  /** A caller cannot read this, since it does not know which class to make. */
  public interface Receipt {}

  record Paper(long number) implements Receipt {}

  record Errand() implements Effect {
    @Override
    public String run(Context context) {
      return "done";
    }
  }

  record LateErrand() implements Effect {
    @Override
    public String run(Context context) {
      throw new CallFailed("timeout", "the service is late");
    }
  }

  private final Cell<Long> total = cell("total", 0L);
  private final DurableLog<String> notes = log("notes", String.class);
  private final Cell<List<Deed>> planned = cell("planned", new TypeOf<List<Deed>>() {}, List.of());
  private Long cached;

  public String play(List<Deed> script) {
    var seen = new StringBuilder();
    int notesMade = 0;
    for (Deed deed : script) {
      ObjectRef<Cashier> other = object(Cashier.class, deed.target());
      switch (deed.kind()) {
        case "add" -> total.update(it -> it + 1);
        case "total" -> seen.append(total.get());
        case "say" -> seen.append(deed.target());
        case "in the order of" ->
            play(other.call(Cashier::total) == 0 ? deed.script() : deed.script().reversed());
        case "now" -> seen.append(now());
        case "stamp" -> IntStream.range(0, 300).forEach(_ -> now());

        case "id" -> seen.append(randomId());
        case "effect" -> seen.append(startEffect(new Errand()));
        case "call" ->
            seen.append(other.within(Duration.ofSeconds(9)).call(Cashier::play, deed.script()));
        case "call briefly" ->
            other.within(Duration.ofSeconds(2)).call(Cashier::play, deed.script());
        case "call independently" ->
            seen.append(other.independently().call(Cashier::play, deed.script()));
        case "send" -> other.send(Cashier::play, deed.script());
        case "alarm" -> {
          planned.set(deed.script());
          setAlarm("play", now());
        }
        case "set again" -> setAlarm("play", alarmTime("play").orElseThrow());
        case "clear and set" -> {
          var time = alarmTime("play").orElseThrow();
          clearAlarm("play");
          setAlarm("play", time);
        }
        case "postpone and set" -> {
          var time = alarmTime("play").orElseThrow();
          setAlarm("play", time.plusSeconds(1));
          setAlarm("play", time);
        }
        case "disarm" -> clearAlarm("play");
        case "arm" -> setAlarm("play", Instant.EPOCH);
        case "hook" -> {
          planned.set(deed.script());
          startEffect(new Errand());
        }
        case "read id" -> seen.append(other.call(Cashier::idOf, "y"));
        case "note an id" -> notes.append(other.independently().call(Cashier::idOf, "y"));
        case "read" -> seen.append(other.call(Cashier::total));
        case "read independently" -> seen.append(other.independently().call(Cashier::total));
        case "try" -> seen.append(attempt(other, deed.script()));
        case "note" -> seen.append(other.independently().call(Cashier::note, seen.toString()));
        case "note under a name" ->
            seen.append(
                other.independently("note " + notesMade++).call(Cashier::note, seen.toString()));
        case "call under a name" ->
            seen.append(other.independently("play").call(Cashier::play, deed.script()));
        case "read the time" -> seen.append(other.call(Cashier::time));
        case "read the time independently" ->
            seen.append(other.independently().call(Cashier::time));
        case "have it keep the time" -> other.call(Cashier::keepTheTime);
        case "have it draw a ticket" -> other.independently("draw").call(Cashier::drawATicket);
        case "ticket" -> seen.append(other.independently().call(Cashier::note, "ticket"));
        case "throw once" -> {
          if (other.independently().call(Cashier::note, "attempt") == 1) {
            throw new IllegalStateException("not yet");
          }
        }
        case "time" -> notes.append(Long.toString(millisOfAnIndependentCall(other)));
        case "exhaust" -> throw new OutOfMemoryError();
        case "late effect" -> {
          planned.set(deed.script());
          startEffect(new LateErrand());
        }
        case "reject" -> throw new Rejected(seen.toString());
        case "cache" -> cached = cached != null ? cached : other.call(Cashier::total);
        case "emit" -> seen.append(emit("news"));
        case "delete" -> deleteObject();
        default -> throw new IllegalArgumentException(deed.kind());
      }
    }
    return seen.toString();
  }

  private static String attempt(ObjectRef<Cashier> other, List<Deed> script) {
    try {
      return other.within(Duration.ofSeconds(2)).call(Cashier::play, script);
    } catch (Rejected rejected) {
      return rejected.getMessage();
    } catch (CallFailed failed) {
      return failed.code();
    }
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    play(planned.get());
  }

  @Override
  protected void onEffect(EffectResult result) {
    play(planned.get());
  }

  @ReadOnly
  public String idOf(String drawer) {
    return name().equals(drawer)
        ? randomId()
        : object(Cashier.class, drawer).call(Cashier::idOf, drawer);
  }

  @ReadOnly
  public String time() {
    return now().toString();
  }

  public void keepTheTime() {
    total.set(now().toEpochMilli());
  }

  public void drawATicket() {
    object(Cashier.class, "book").independently().call(Cashier::note, "ticket");
  }

  public long note(String text) {
    notes.append(text);
    return notes.size();
  }

  public Receipt charge() {
    return new Paper(total.update(it -> it + 1));
  }

  public void chargeOrElsePay(String card) {
    try {
      object(Cashier.class, card).call(Cashier::charge);
    } catch (RuntimeException _) {
      charge();
    }
  }

  public long millisOfACall(String callee) {
    return millisOf(() -> object(Cashier.class, callee).call(Cashier::total));
  }

  private long millisOfAnIndependentCall(ObjectRef<Cashier> callee) {
    return millisOf(
        () -> callee.independently("timed " + notes.size()).call(Cashier::note, "timed"));
  }

  private long millisOf(Runnable call) {
    Instant start = now();
    Instant end;
    try {
      call.run();
    } finally {
      end = now();
    }
    return Duration.between(start, end).toMillis();
  }

  public void setAlarms(int count) {
    IntStream.range(0, count)
        .forEach(i -> setAlarm("%0255d".formatted(i), now().plusSeconds(3600)));
  }

  @ReadOnly
  public long total() {
    return total.get();
  }

  @ReadOnly
  public List<String> notes() {
    return notes.last(100);
  }
}
