package io.tenure.simulation;

import io.tenure.api.Alarm;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Undelivered;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/** Charges a card independently in some way, in any kind of turn, and then calls "gate". */
public final class Teller extends DurableObject {
  static final List<String> TURNS = List.of("request", "message", "alarm", "hook");

  /** That of the cluster in which earlier releases have run this class. */
  static final String ID_SECRET = "the secret behind the random ids";

  /** It has the effect of a change of state, which would let pending work run first. */
  static final AtomicBoolean HAS_CHANGED = new AtomicBoolean();

  /** If not, it stands for the jar from before its author named the calls. */
  static final AtomicBoolean NAMES_ITS_CALLS = new AtomicBoolean();

  static final AtomicBoolean HAS_ANOTHER_PRICE = new AtomicBoolean();

  private final DurableLog<String> notes = log("notes", String.class);

  public void begin(String turn, String way) {
    switch (turn) {
      case "alarm" -> setAlarm(way, now());
      case "message" -> at(name()).send(Teller::work, way);
      case "hook" -> at("absent").send("nothing", Map.of("way", way));
      default -> {}
    }
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    work(alarm.name());
  }

  @Override
  protected void onUndelivered(Undelivered message) {
    if (message.method().equals("nothing")) {
      work(message.argument("way", String.class));
    } else {
      note("came back: " + message.failure().detail());
    }
  }

  public void work(String way) {
    String answer = act(way);
    at("gate").within(Duration.ofSeconds(2)).call(Teller::note, "passed");
    note("done " + answer);
  }

  public String act(String way) {
    boolean hasChanged = notes.size() > 0 || HAS_CHANGED.get();
    List<String> people = hasChanged ? List.of("bob", "ann") : List.of("ann", "bob");
    return switch (way) {
      case "time" -> charge("paid at " + now());
      case "letters" -> charge("i".repeat((int) (now().getEpochSecond() % 1000)));
      case "state" -> charge("total " + notes.size());
      case "constant" -> charge(HAS_ANOTHER_PRICE.get() ? "paid more" : "paid");
      case "id" -> charge(randomId());
      case "sweep" -> {
        if (hasChanged) {
          now();
          now();
        }
        yield charge("paid at " + now());
      }
      case "time, unused" -> {
        now();
        yield charge("paid");
      }
      case "set" -> {
        people.forEach(person -> chargeAs(person, person + " at " + now()));
        yield "";
      }
      case "set with gates" -> {
        for (String person : people) {
          chargeAs(person, person + " at " + now());
          at("gate").within(Duration.ofSeconds(2)).call(Teller::note, person);
        }
        yield "";
      }
      case "two alike" -> chargeAs("first", "paid") + chargeAs("second", "paid");
      case "one more" -> {
        String first = chargeAs("first", "paid");
        at("gate").within(Duration.ofSeconds(2)).call(Teller::note, "between");
        String second = chargeAs("second", "paid at " + now());
        at("second gate").within(Duration.ofSeconds(2)).call(Teller::note, "passed");
        yield first + second;
      }
      case "callee" -> at("deputy").call(Teller::act, "time");
      case "through callee" -> at("deputy").call(Teller::charge, "paid at " + now());
      case "from callee" -> charge("paid at " + at("unused").call(Teller::time));
      case "independent callee" -> apart("deputy", "job").call(Teller::actAndWait, "time");
      case "through independent callee" ->
          apart("deputy", "job").call(Teller::chargeAndWait, "paid at " + now());
      case "two callees" -> at("deputy").call(Teller::act, "time") + act("time");
      case "without names" ->
          at("card").independently().call(Teller::note, "paid")
              + at("book").independently().call(Teller::note, "paid at " + now());
      case "twice" -> charge("one") + attempt(() -> charge("two"));
      case "twice in a callee" -> attempt(() -> at("deputy").call(Teller::act, "twice"));
      case "twice apart" -> apart("deputy", "job").call(Teller::act, "twice");
      case "without names apart" -> apart("deputy", "job").call(Teller::act, "without names");
      case "caught two calls away" ->
          attempt(() -> apart("agent", "errand").call(Teller::act, "twice apart"));
      case "callee twice" -> act("callee") + attempt(() -> act("callee"));
      default -> throw new IllegalArgumentException(way);
    };
  }

  private static String attempt(Runnable task) {
    try {
      task.run();
      return "";
    } catch (Throwable _) {
      return "caught";
    }
  }

  public String actAndWait(String way) {
    String answer = act(way);
    at("gate").within(Duration.ofSeconds(2)).call(Teller::note, "passed");
    return answer;
  }

  public String chargeAndWait(String text) {
    String answer = charge(text);
    at("gate").within(Duration.ofSeconds(2)).call(Teller::note, "passed");
    return answer;
  }

  public String charge(String text) {
    return chargeAs("charge", text);
  }

  private String chargeAs(String callName, String text) {
    return apart("card", callName).call(Teller::note, text);
  }

  private ObjectRef<Teller> apart(String name, String callName) {
    return NAMES_ITS_CALLS.get() ? at(name).independently(callName) : at(name).independently();
  }

  @ReadOnly
  public String time() {
    return now().toString();
  }

  public String note(String text) {
    notes.append(text);
    return text;
  }

  @ReadOnly
  public List<String> notes() {
    return notes.last(100);
  }

  private ObjectRef<Teller> at(String name) {
    return object(Teller.class, name);
  }
}
