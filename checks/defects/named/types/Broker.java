import io.tenure.api.*;

public final class Broker extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);

  public void begin(String way) { setAlarm(way, now()); }

  @Override
  protected void onAlarm(Alarm alarm) {
    var broker = object(Broker.class, "broker");
    (alarm.name().equals("named") ? broker.independently("bill") : broker.independently()).call(Broker::charge);
    if (alarm.attempt() < 3) throw new IllegalStateException("after the charge");
    add(1);
  }

  public void charge() { object(Broker.class, "card").independently("charge").call(Broker::add, 1L); }

  public long add(long amount) { return count.update(it -> it + amount); }
}
