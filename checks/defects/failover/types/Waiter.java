import io.tenure.api.*;

/** A write that first waits, as for a slow service. It costs no CPU. */
public final class Waiter extends DurableObject {
  private final Cell<Long> total = cell("total", 0L);

  public long work(int millis) throws InterruptedException {
    if (millis > 0) Thread.sleep(millis);
    return total.update(n -> n + 1);
  }
}
