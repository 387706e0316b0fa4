import io.tenure.api.*;

public final class Payer extends DurableObject {
  private final Cell<Long> sent = cell("sent", 0L);
  private final Cell<Long> received = cell("received", 0L);

  public long pay(String to) {
    object(Payer.class, to).send(Payer::receive);
    return sent.update(n -> n + 1);
  }

  @Internal
  public void receive() {
    received.update(n -> n + 1);
  }

  @ReadOnly
  public long sent() {
    return sent.get();
  }

  @ReadOnly
  public long received() {
    return received.get();
  }
}
