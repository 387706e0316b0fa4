import io.tenure.api.*;

/** Numbers its writes. Its subclass also hears of its sockets. */
public class Tape extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);

  public long add() { return count.update(n -> n + 1); }

  public void nap(long millis) throws InterruptedException { Thread.sleep(millis); }

  @ReadOnly
  public long get(long x) { return count.get(); }

  public static final class Hall extends Tape {
    @Override
    protected void onPresence(Presence change) {}
  }
}
