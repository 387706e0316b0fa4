// The second version lacks the lines that end in "// removed".
import io.tenure.api.*;
import java.nio.file.*;
import java.util.*;

public final class Post extends DurableObject {
  /** It waits until a file exists, which stands for a slow provider. */
  record Mail(
      String note, // removed
      String gate)
      implements Effect {
    public Object run(Context context) throws Exception {
      while (!Files.exists(Path.of(gate))) Thread.sleep(100);
      return "sent";
    }
  }

  private final Cell<String> status = cell("status", "new");

  public void mail(String gate) {
    status.set("sending");
    startEffect(new Mail(
        "hello", // removed
        gate));
  }

  @Override
  protected void onEffect(EffectResult result) {
    status.set(result.failure().map(Failure::code).orElse("sent"));
  }

  @ReadOnly
  public String status() {
    return status.get();
  }
}
