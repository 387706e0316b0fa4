import io.tenure.api.*;
import java.time.Duration;

/** A webhook that reads its secret from another object, and answers 503 if that does not come. */
public final class Till {
  /** Its read can be made too slow. */
  public static final class Vault extends DurableObject {
    private final Cell<Long> delay = cell("delay", 0L);

    public void setDelay(long millis) { delay.set(millis); }

    @ReadOnly
    public String secret() throws InterruptedException { Thread.sleep(delay.get()); return "right"; }
  }

  public static final class Ledger extends DurableObject {
    private final Cell<Integer> credits = cell("credits", 0);

    public void credit() { credits.update(n -> n + 1); }

    @ReadOnly
    public int credits() { return credits.get(); }
  }

  public static final class Sale extends DurableObject {
    private final Cell<String> status = cell("status", "");

    public void open() { status.set("open"); }

    @Override
    @Public(paths = "/webhook")
    protected WebResponse onRequest(WebRequest request) {
      String secret;
      try {
        secret = object(Vault.class, "keys-" + name()).within(Duration.ofSeconds(2)).independently().call(Vault::secret);
      } catch (CallFailed e) {
        return WebResponse.text(503, "cannot check the signature");
      }
      if (!request.header("X-Signature").orElse("").equals(secret)) return WebResponse.text(401, "refused");
      object(Ledger.class, name()).independently("credit").call(Ledger::credit);
      object(Vault.class, "stock-" + name()).within(Duration.ofSeconds(2)).call(Vault::secret);
      status.set("paid");
      return WebResponse.text(200, "thanks");
    }

    @ReadOnly
    public String status() { return status.get(); }
  }
}
