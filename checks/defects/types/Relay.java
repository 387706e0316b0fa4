import io.tenure.api.*;

/** Alarms whose first attempt fails after, or within, a call. */
public final class Relay extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);

  public void begin() { setAlarm("go", now()); }

  @Override
  protected void onAlarm(Alarm alarm) {
    var other = object(Relay.class, name() + "-other");
    switch (name()) {
      case "plain" -> other.call(Relay::add, 1L);
      case "nested" -> other.call(Relay::passOn);
      case "undone" -> {
        other.call(Relay::add, 1L);
        if (alarm.attempt() == 1) other.call(Relay::take, 1L);
      }
      default -> {}
    }
    if (alarm.attempt() == 1) {
      throw new Rejected("not yet");
    }
    count.set(1L);
  }

  /** It refuses its first caller, after a call of its own. */
  public void passOn() {
    object(Relay.class, "nested-third").call(Relay::add, 1L);
    if (object(Relay.class, "gate").call(Relay::count) == 0) throw new Rejected("closed");
  }

  public void add(long by) { count.update(n -> n + by); }

  public void take(long by) { count.update(n -> n - by); }

  @ReadOnly
  public long count() { return count.get(); }
}
