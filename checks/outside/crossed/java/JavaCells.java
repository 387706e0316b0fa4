import io.tenure.api.*;
import java.util.List;

/** A ledger that tells its release, and whose partners have four types. releases.js writes the class Release. */
public class JavaCells extends Ledger {
  public record Running(long v, long n, int h, int release) {}

  private static final List<String> TYPES = List.of("java-cells", "java-sql", "script-cells", "script-sql");

  @ReadOnly
  public Running running() {
    State state = get();
    return new Running(state.v(), state.n(), state.h(), Release.NUMBER);
  }

  @Override
  protected ObjectRef<?> ledger(String name) {
    return object(TYPES.get(name.hashCode() & 3), name);
  }

  @Override
  protected String instanceSuffix() {
    return "." + Release.NUMBER;
  }
}
