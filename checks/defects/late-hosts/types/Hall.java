import io.tenure.api.*;

/** A room that notes who is there, and whether each speaker's words come in order. */
public final class Hall extends DurableObject {
  private final DurableMap<Long> last = map("last", Long.class);
  private final Cell<Long> total = cell("total", 0L);

  public record Said(String who, long n, long before) {}

  public record Change(boolean first, java.util.List<String> joined, java.util.List<String> left, int count) {}

  public long say(String who, long n) {
    long before = java.util.Objects.requireNonNullElse(last.get(who), 0L);
    last.put(who, n);
    return emit(new Said(who, n, before));
  }

  public long add() { return total.update(n -> n + 1); }

  /** Waits, as for another service, and takes no CPU. */
  public long look(int millis) throws InterruptedException {
    Thread.sleep(millis);
    return add();
  }

  @Override
  protected void onConnect(Connection connection) {
    if (name().startsWith("greeting")) sendTo(connection.socket(), "welcome");
  }

  @Override
  protected void onPresence(Presence change) {
    emit(new Change(change.first(), change.joined(), change.left(), change.count()));
  }
}
