import io.tenure.api.*;
import java.util.*;

/** Ordinary handlers on public paths. Each checks its sender before it writes or calls a method that writes. */
public final class Kiosk extends DurableObject {
  /** The partners' API keys. */
  public static final class Partners extends DurableObject {
    private final DurableMap<Boolean> keys = map("keys", Boolean.class);

    public void add(String key) { keys.put(key, true); }

    @ReadOnly public boolean knows(String key) { return keys.containsKey(key); }
  }

  private final Cell<Long> orders = cell("orders", 0L);
  private final Cell<Long> stock = cell("stock", 0L);
  private final DurableMap<String> notes = map("notes", String.class);

  public void open() { orders.set(0L); }

  public void restock(long count) { stock.set(stock.get() + count); }

  @ReadOnly public long orders() { return orders.get(); }

  @Override
  @Public
  protected WebResponse onRequest(WebRequest request) {
    String apiKey = request.header("X-Api-Key").orElse("none");
    switch (request.path()) {
      case "/voucher":
        return object(Partners.class, "all").call(Partners::knows, apiKey) ? voucher() : WebResponse.text(401, "unknown key");
      case "/voucher-checked-apart":
        return object(Partners.class, "all").independently().call(Partners::knows, apiKey) ? voucher() : WebResponse.text(401, "unknown key");
      case "/voucher-checked-here":
        return apiKey.equals("right") ? voucher() : WebResponse.text(401, "unknown key");
      case "/buy":
        if (stock.get() == 0) {
          throw new Rejected("sold out");
        }
        stock.set(stock.get() - 1);
        return order();
      case "/order":
        return order();
      case "/note":
        boolean isNew = !notes.containsKey("n");
        notes.put("n", request.text());
        return WebResponse.text(isNew ? 201 : 200, "saved");
      case "/who":
        return WebResponse.text(200, request.header("Authorization").orElse(""));
      default:
        return WebResponse.empty(404);
    }
  }

  private WebResponse order() {
    orders.set(orders.get() + 1);
    return WebResponse.text(200, "order " + orders.get());
  }

  private WebResponse voucher() {
    orders.set(orders.get() + 1);
    return WebResponse.text(200, "voucher " + randomId());
  }
}
