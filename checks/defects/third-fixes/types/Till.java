import io.tenure.api.*;

/** It pays by an independent call of another till. */
public final class Till extends DurableObject {
  private final Cell<Long> count = cell("count", Long.class, 0L);

  public long add() {
    count.set(count.get() + 1);
    return count.get();
  }

  public long pay(String to) {
    object(Till.class, to).independently("charge").call(Till::add);
    return add();
  }

  @ReadOnly
  public long count() {
    return count.get();
  }
}
