import io.tenure.api.*;
import java.time.Duration;
import java.util.*;

/** A webhook whose work spans several objects. */
public final class Payments {
  /** Holds the secret that all of a merchant's orders share. */
  public static final class Merchant extends DurableObject {
    @ReadOnly
    public String secret() {
      return "right";
    }
  }

  public static final class Ledger extends DurableObject {
    private final DurableLog<String> lines = log("lines", String.class);

    public void credit(String voucher) {
      lines.append(voucher);
    }

    @ReadOnly
    public List<String> lines() {
      return lines.last(100);
    }
  }

  /** It can be made too slow to answer. */
  public static final class Warehouse extends DurableObject {
    private final Cell<Long> delay = cell("delay", 0L);

    public void setDelay(long millis) {
      delay.set(millis);
    }

    @ReadOnly
    public boolean hasStock() throws InterruptedException {
      Thread.sleep(delay.get());
      return true;
    }
  }

  public static final class Order extends DurableObject {
    private final Cell<String> status = cell("status", "");
    private final Cell<String> secret = cell("secret", "");
    private final Cell<Boolean> namesRequests = cell("names-requests", false);

    /** With an empty secret, each request asks the merchant for it. */
    public void open(String ownSecret, boolean givesRequestIds) {
      status.set("open");
      secret.set(ownSecret);
      namesRequests.set(givesRequestIds);
    }

    @Override
    @Public(paths = "/webhook")
    protected WebResponse onRequest(WebRequest request) {
      String expected = secret.get().isEmpty() ? object(Merchant.class, "acme").call(Merchant::secret) : secret.get();
      if (!request.header("X-Signature").orElse("").startsWith(expected)) {
        return WebResponse.text(401, namesRequests.get() ? "refused, request " + randomId() : "refused");
      }
      String voucher = randomId();
      object(Ledger.class, name()).independently("credit").call(Ledger::credit, voucher);
      object(Warehouse.class, name()).within(Duration.ofSeconds(2)).call(Warehouse::hasStock);
      status.set("paid");
      return WebResponse.text(200, voucher);
    }

    @ReadOnly
    public String status() {
      return status.get();
    }
  }
}
