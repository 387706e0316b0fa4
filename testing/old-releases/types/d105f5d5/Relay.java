package stored;

import io.tenure.api.*;
import java.time.Instant;

/** Messages, calls, effects and alarms. It has no `onUndelivered`, so it can get dead letters. */
public final class Relay extends Tally {
  record Echo() implements Effect {
    @Override
    public String run(Context context) throws InterruptedException {
      while (Era.isOld()) {
        Thread.sleep(1000);
      }
      return context.key();
    }
  }

  private final Cell<String> effectKey = cell("effectKey", "");

  public String callAndAdd(String id) {
    peer().call(Relay::add, id);
    return add(id);
  }

  public String sendAndAdd(String id) {
    peer().send(Relay::add, id);
    return add(id);
  }

  public void sendWaiting(String id) {
    peer().send(Relay::addOrWait, id);
  }

  public void addOrWait(String id) {
    if (Era.isOld()) {
      throw new CallFailed("timeout", "this waits for the next release");
    }
    add(id);
  }

  public void sendRefused(String id) {
    peer().send(Relay::addOrRefuse, id);
  }

  public void addOrRefuse(String id) {
    if (Era.isOld()) {
      throw new Rejected("refused", "the old release refuses this");
    }
    add(id);
  }

  public void start() {
    effectKey.set(startEffect(new Echo()));
  }

  @Override
  protected void onEffect(EffectResult result) {
    peer().send(Relay::add, result.value().as(String.class).equals(effectKey.get()) ? "effect" : "effect under another key");
  }

  public void wind() {
    setAlarm("soon", now());
    setAlarm("distant", Instant.parse("2200-01-01T00:00:00Z"));
  }

  /** Under the old release, this keeps an alarm pending that has never failed. */
  @Override
  protected void onAlarm(Alarm alarm) {
    if (Era.isOld()) {
      setAlarm(alarm.name(), now().plusSeconds(10));
    } else {
      peer().send(Relay::add, "alarm " + alarm.name());
    }
  }

  @ReadOnly
  public String alarms() {
    return alarmTime("soon") + " " + alarmTime("distant");
  }

  private ObjectRef<Relay> peer() {
    return object(Relay.class, name() + "-peer");
  }
}
