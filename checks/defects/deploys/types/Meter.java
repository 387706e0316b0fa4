// The second version takes a Duration in place of milliseconds.
import io.tenure.api.*;

public final class Meter extends DurableObject {
  private final Cell<Long> calls = cell("calls", 0L);
  private final Cell<Long> totalMillis = cell("totalMillis", 0L);

  @Internal
  public void charge(long time) throws InterruptedException {
    Thread.sleep(100); // so that some messages wait
    calls.update(n -> n + 1);
    totalMillis.update(n -> n + time);
  }

  // a sender in Java

  @ReadOnly
  public long[] bill() {
    return new long[] {calls.get(), totalMillis.get()};
  }
}
