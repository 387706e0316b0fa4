import io.tenure.api.*;

public final class Scores extends DurableObject {
  private final Cell<Long> version = cell("version", 0L);

  public long edit() { return version.update(n -> n + 1); }

  @ReadOnly
  public long table() throws InterruptedException {
    Thread.sleep(300);
    return version.get();
  }

  @ReadOnly
  public long version() { return version.get(); }
}
