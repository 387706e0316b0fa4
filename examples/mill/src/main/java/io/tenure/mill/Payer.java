package io.tenure.mill;

import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ReadOnly;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/**
 * Charges an outside service by effects, and keeps what it hears of each under the effect's key.
 */
public final class Payer extends DurableObject {
  public record Payment(long number, int reports, String receipt) {}

  record Charge(String service, String payer, long number) implements Effect {
    @Override
    public String run(Context context) throws IOException, InterruptedException {
      context.emit(Map.of("charging", number));
      String path = "/%s/%s/%s/%s".formatted(payer, number, context.key(), context.epoch());
      URLConnection connection = URI.create(service + path).toURL().openConnection();
      connection.setReadTimeout(30_000);
      try (InputStream answer = connection.getInputStream()) {
        return new String(answer.readAllBytes(), StandardCharsets.UTF_8);
      }
    }
  }

  private final Cell<Long> count = cell("count", 0L);
  private final DurableMap<Payment> payments = map("payments", Payment.class);

  public void pay(String service) {
    long number = count.update(n -> n + 1);
    payments.put(startEffect(new Charge(service, name(), number)), new Payment(number, 0, ""));
  }

  @Override
  protected void onEffect(EffectResult result) {
    Payment old = payments.get(result.key());
    String receipt =
        result.failure().map(Object::toString).orElseGet(() -> result.value().as(String.class));
    payments.put(result.key(), new Payment(old.number, old.reports + 1, receipt));
  }

  @ReadOnly
  public Map<String, Payment> payments() {
    return payments.all();
  }
}
