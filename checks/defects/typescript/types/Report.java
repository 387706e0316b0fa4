import io.tenure.api.*;
public final class Report extends DurableObject {
  private final Cell<Integer> edits = cell("edits", 0);
  public void edit() { edits.update(n -> n + 1); }
  @ReadOnly public String text() { return "x".repeat(15_000_000); }
  @Override protected WebResponse onRequest(WebRequest request) { return WebResponse.bytes(200, "application/octet-stream", new byte[15_000_000]); }
}
