import io.tenure.api.*;

/** Each answer names the call before it, so a fork, a loss or a repeat shows. */
public final class Chain extends DurableObject {
  record Link(String object, String id, String previous, long place) {}

  private final Cell<Long> length = cell("length", 0L);
  private final Cell<String> last = cell("last", "");

  public Link link(String id, int millis) {
    long endNanos = System.nanoTime() + millis * 1_000_000L;
    while (System.nanoTime() < endNanos) {
      Thread.onSpinWait();
    }
    var link = new Link(name(), id, last.get(), length.get() + 1);
    length.set(link.place());
    last.set(id);
    return link;
  }
}
