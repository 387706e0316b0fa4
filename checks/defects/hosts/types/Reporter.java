import io.tenure.api.*;

public final class Reporter extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);

  public long add() { return count.update(n -> n + 1); }

  public long report(int millis) throws InterruptedException {
    Thread.sleep(millis);
    return add();
  }
}
