import io.tenure.api.*;

/** Uses a configured secret without passing it on, and tells who is calling. */
public final class Vault extends DurableObject {
  private final Cell<Long> opened = cell("opened", 0L);

  public String open() {
    opened.update(it -> it + config("secret").length());
    return callingObject().map(Object::toString).orElse("a client");
  }

  public void fail() {
    config("missing");
  }
}
