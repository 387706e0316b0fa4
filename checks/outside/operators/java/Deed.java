import io.tenure.api.*;
import java.time.Duration;
import java.util.*;

/** Trees of independent calls under alarms, hooks, messages and webhooks, whose attempts throw at changing places until a gate has opened. features/deeds.js judges them. */
public abstract class Deed extends DurableObject {
  public record Act(String id, String how, String to, int ms, long until, List<Act> kids) {}

  record Errand(Act act) implements Effect {
    @Override
    public String run(Context context) { return ""; }
  }

  private final DurableLog<String> entries = log("entries", String.class);
  private final DurableMap<Act> planned = map("planned", Act.class);

  public String run(Act act) { return perform(act); }

  /** Another source of time than now(), so that unnamed calls are allowed. */
  @ReadOnly
  public long gate() { return System.currentTimeMillis(); }

  @ReadOnly
  public Map<String, Object> history() { return Map.of("entries", entries.range(0, entries.size()), "planned", planned.all().keySet()); }

  @Override
  protected void onAlarm(Alarm alarm) {
    Act act = planned.get(alarm.name());
    planned.remove(alarm.name());
    perform(act);
  }

  @Override
  protected void onEffect(EffectResult result) { perform(((Errand) result.effect()).act()); }

  @Override
  protected void onUndelivered(Undelivered message) { entries.append("bounce:" + message.argument("act", Act.class).id() + "|" + message.failure().code()); }

  @Override
  @Public(creates = true)
  protected WebResponse onRequest(WebRequest request) {
    String signature = request.header("X-Signature").orElse("");
    if (signature.endsWith("look")) object("da", "gate0").independently().call("gate", Map.of());
    if (!signature.startsWith("real")) return WebResponse.text(signature.startsWith("soft") ? 200 : 401, "forged");
    return WebResponse.text(200, perform(request.json(Act.class)));
  }

  private String perform(Act act) {
    long time = act.until() == 0 ? 0 : object("da", "gate" + (act.id().hashCode() & 3)).call("gate", Map.of()).as(Long.class);
    int dice = time < act.until() ? new SplittableRandom(act.id().hashCode() * 31L + time / 300).nextInt(1 << 20) : -1;
    int throwsAt = dice < 0 ? -1 : dice % (act.kids().size() + 2);
    List<String> results = new ArrayList<>();
    for (Act kid : act.kids()) {
      if (results.size() == throwsAt || (throwsAt > act.kids().size() && results.size() == act.kids().size())) throw new Rejected("asked", "early");
      results.add(step(kid, dice >= 0 && (dice & 1 << 10) == 0));
    }
    if (throwsAt >= 0 && (dice & 1 << 11) == 0) throw new Rejected("asked", "late");
    if (throwsAt >= 0 && (dice & 3 << 12) != 0) throw new IllegalStateException("asked to throw");
    String place = name() + "#" + entries.size();
    entries.append(act.id() + "|" + place + "|" + String.join(",", results));
    return place;
  }

  private String step(Act kid, boolean rethrows) {
    ObjectRef<?> other = object(kid.to().substring(0, 2), kid.to().substring(3));
    Map<String, Object> args = Map.of("act", kid);
    switch (kid.how()) {
      case "send": other.send("run", args); return "s";
      case "alarm": planned.put(kid.id(), kid); setAlarm(kid.id(), java.time.Instant.EPOCH); return "s";
      case "effect": startEffect(new Errand(kid)); return "s";
      default:
    }
    other = other.within(Duration.ofMillis(kid.ms()));
    try {
      return (kid.how().equals("call") ? other : kid.how().equals("named") ? other.independently(kid.id()) : other.independently()).call("run", args).as(String.class);
    } catch (Rejected | CallFailed e) {
      if (rethrows) throw e;
      return "!" + (e instanceof CallFailed failed ? failed.code() : "rejected");
    }
  }
}
