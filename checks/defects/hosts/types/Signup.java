import io.tenure.api.*;

public final class Signup extends DurableObject {
  private final DurableMap<String> tickets = map("tickets", String.class);

  @Override
  @Public(paths = {"/early", "/late"}, creates = true)
  protected WebResponse onRequest(WebRequest request) {
    if (!request.header("X-Signature").orElse("").startsWith("good")) return WebResponse.empty(401);
    String event = new String(request.body());
    String ticket = request.path().equals("/early") ? "" + randomId() : null;
    if (tickets.containsKey(event)) return WebResponse.text(200, "seen before");
    tickets.put(event, ticket != null ? ticket : "" + randomId());
    return WebResponse.text(200, "thanks");
  }
}
