import io.tenure.api.*;

public final class Form extends DurableObject {
  public record View(String nonce, long version) {}

  private final Cell<Long> version = cell("version", 0L);

  public long edit() {
    long next = version.update(n -> n + 1);
    emit(next);
    return next;
  }

  @ReadOnly
  public View view(boolean withNonce) throws InterruptedException {
    Thread.sleep(100);
    return new View(withNonce ? randomId() : "", version.get());
  }

  @ReadOnly
  public long version() { return version.get(); }
}
