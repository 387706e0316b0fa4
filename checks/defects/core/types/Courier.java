import io.tenure.api.*;
import java.time.Instant;

/** Sends messages, counts those that it gets, and notes how late its alarm was. */
public final class Courier extends DurableObject {
  private final Cell<Long> sent = cell("sent", 0L);
  private final Cell<Long> received = cell("received", 0L);
  private final Cell<Long> lateMillis = cell("late", -1L);

  public long post(String to) {
    object(Courier.class, to).send(Courier::receive, 1L);
    sent.set(sent.get() + 1);
    return sent.get();
  }

  public void receive(long count) { received.set(received.get() + count); }

  public void arm(long at) { setAlarm("due", Instant.ofEpochMilli(at)); }

  @Override protected void onAlarm(Alarm alarm) { lateMillis.set(now().toEpochMilli() - alarm.time().toEpochMilli()); }

  @ReadOnly public long received() { return received.get(); }

  @ReadOnly public long late() { return lateMillis.get(); }
}
