import io.tenure.api.*;
import java.net.URI;
import java.net.http.*;
import java.util.*;

public final class Billing {
  /** As in docs/messages.md. */
  record Charge(String customer) implements Effect {
    @Override
    public String run(Context context) throws Exception {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(context.config("payments")))
              .header("Idempotency-Key", context.key())
              .POST(HttpRequest.BodyPublishers.ofString(customer))
              .build();
      try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
        return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
      }
    }
  }

  public static final class Till extends DurableObject {
    public void sell(String customer) {
      object(Invoices.class, "all").send(Invoices::bill, customer);
    }
  }

  public static final class Invoices extends DurableObject {
    private final DurableMap<String> links = map("links", String.class);

    @Internal
    public void bill(String customer) {
      links.put(customer, randomId());
      startEffect(new Charge(customer));
    }

    @ReadOnly
    public String secretLinkOf(String customer) {
      return links.get(customer);
    }
  }
}
