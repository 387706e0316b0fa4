import io.tenure.api.*;

/** Each ring is an event. */
public final class Bell extends DurableObject {
  private final Cell<Long> rings = cell("rings", 0L);

  public long ring(int millis) throws InterruptedException {
    Thread.sleep(millis);
    return emit(rings.update(n -> n + 1));
  }

  @ReadOnly
  public long rings() { return rings.get(); }
}
