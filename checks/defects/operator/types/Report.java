import io.tenure.api.*;

public final class Report extends DurableObject {
  private final Cell<Long> exports = cell("exports", 0L);

  public String export(int bytes) {
    exports.update(n -> n + 1);
    return "x".repeat(bytes);
  }
}
