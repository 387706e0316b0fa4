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
import io.tenure.api.Undelivered;
import io.tenure.cluster.Context;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Charges the account, which is another object of this type, from every kind of turn. The style
 * says how. Each object notes what it has done, and its mood can make it fail.
 */
public final class Biller extends DurableObject {
  record Errand(String style) implements Effect {
    @Override
    public String run(Context context) {
      return style;
    }
  }

  private final DurableLog<String> notes = log("notes", String.class);
  private final Cell<String> mood = cell("mood", "");

  public void begin(String turn, String style) {
    switch (turn) {
      case "alarm" -> setAlarm(style, now());
      case "effect" -> startEffect(new Errand(style));
      case "message" -> biller(name()).send(Biller::bill, style);
      default -> biller("nobody").send("nothing", Map.of("style", style));
    }
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    bill(alarm.name());
  }

  @Override
  protected void onEffect(EffectResult result) {
    bill(result.value().as(String.class));
  }

  @Override
  protected void onUndelivered(Undelivered message) {
    if (message.method().equals("nothing")) {
      bill(message.argument("style", String.class));
    }
  }

  public void bill(String style) {
    ObjectRef<Biller> account = biller("account");
    switch (style) {
      case "dated" -> {
        String first = now().toString();
        account.call(Biller::charge, first);
        String second = now().toString();
        account.call(Biller::charge, second);
        notes.append(first);
        notes.append(second);
      }
      case "dated twice" -> {
        account.call(Biller::charge, now().toString());
        String second = now().toString();
        biller("auditor").call(Biller::charge, second);
        notes.append(second);
      }
      case "by mood" -> notes.append(account.call(Biller::charge, "mood " + mood.get()));
      case "large" -> notes.append("" + account.call(Biller::chargeAndList).hashCode());
      case "with check" -> {
        try {
          notes.append(account.within(Duration.ofSeconds(9)).call(Biller::checkAndCharge, style));
        } catch (CallFailed failed) {
          notes.append(failed.code());
        }
      }
      case "through broker" -> notes.append(biller("broker").call(Biller::passOn, style));
      case "with fallback" -> {
        try {
          account.call(Biller::charge, style);
        } catch (Rejected _) {
          biller("fallback").call(Biller::charge, style);
        }
        notes.append(style);
      }
      case "with audit" -> {
        try {
          notes.append(account.call(Biller::charge, style));
        } catch (CallFailed failed) {
          biller("auditor").call(Biller::charge, style);
          throw new IllegalStateException(failed);
        }
      }
      case "unless calm" -> {
        if (!mood.get().equals("calm")) {
          account.call(Biller::charge, style);
        }
        throw new Rejected("sold out");
      }
      case "only read" -> {
        account.call(Biller::notes);
        throw new Rejected("sold out");
      }
      case "or give up" -> {
        try {
          notes.append(account.within(Duration.ofSeconds(9)).call(Biller::charge, style));
        } catch (CallFailed failed) {
          notes.append(failed.code());
        }
      }
      default -> notes.append(account.call(Biller::charge, style));
    }
    failIfInTheMood();
  }

  public String passOn(String what) {
    String answer = biller("account").call(Biller::charge, what);
    failIfInTheMood();
    return answer;
  }

  public String charge(String what) {
    failIfInTheMood();
    notes.append(what);
    return what;
  }

  /** Its result takes three rows. */
  public String chargeAndList() {
    String list = "0123456".repeat(700_000);
    charge("" + list.hashCode());
    return list;
  }

  public String checkAndCharge(String what) {
    consult("checker");
    return charge(what);
  }

  /** Waits for the other object, and so closes a cycle if that calls this one. */
  public void consult(String other) {
    biller(other).within(Duration.ofSeconds(9)).call(Biller::notes);
  }

  public void setMood(String mood) {
    this.mood.set(mood);
  }

  @ReadOnly
  public List<String> notes() {
    return notes.last(Integer.MAX_VALUE);
  }

  private void failIfInTheMood() {
    if (mood.get().equals("rejects")) {
      throw new Rejected("not now");
    } else if (mood.get().equals("times out")) {
      throw new CallFailed("timeout", "not now");
    } else if (mood.get().equals("throws")) {
      throw new IllegalStateException("a passing fault");
    }
  }

  private ObjectRef<Biller> biller(String name) {
    return object(Biller.class, name);
  }
}
