import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;

/** Each method does one kind of work, and returns how often it has been called. */
public final class Worker extends DurableObject {
  private final Cell<Long> calls = cell("calls", 0L);

  /** How many messages, calls and alarms have arrived. */
  private final Cell<Long> arrivals = cell("arrivals", 0L);

  private final Cell<String> document = cell("document", "");

  public long add(long by) {
    return calls.update(n -> n + by);
  }

  public long store(String text) {
    document.set(text);
    return add(1);
  }

  public long message() {
    object(Worker.class, name() + "-peer").send(Worker::arrive);
    return add(1);
  }

  public long call() {
    object(Worker.class, name() + "-peer").call(Worker::arrive);
    return add(1);
  }

  public long alarm() {
    long number = add(1);
    setAlarm("alarm-" + number, now());
    return number;
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    arrive();
  }

  public void arrive() {
    arrivals.update(n -> n + 1);
  }

  @ReadOnly
  public long arrivals() {
    return arrivals.get();
  }
}
