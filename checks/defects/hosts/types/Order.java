import io.tenure.api.*;
import java.net.URI;
import java.net.http.*;

public final class Order extends DurableObject {
  /** As in docs/messages.md. */
  record Charge(String url) implements Effect {
    @Override
    public String run(Context context) throws Exception {
      try (HttpClient http = HttpClient.newHttpClient()) {
        return http.send(HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofString()).body();
      }
    }
  }

  static final class Provider {
    static final HttpClient HTTP = HttpClient.newHttpClient();
  }

  record SharedCharge(String url) implements Effect {
    @Override
    public String run(Context context) throws Exception {
      return Provider.HTTP.send(HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private final Cell<String> status = cell("status", "open");

  public void checkOut(String url, boolean shared) {
    status.set("being paid");
    startEffect(shared ? new SharedCharge(url) : new Charge(url));
  }

  @Override protected void onEffect(EffectResult result) { status.set("" + result); }

  @ReadOnly public String status() { return status.get(); }
}
