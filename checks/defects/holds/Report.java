import io.tenure.api.*;
import java.nio.file.*;

public final class Report extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);
  public void ping() {}
  /** The file only tells the script which process is running this. */
  public long make(String file) throws Exception {
    Files.writeString(Path.of(file), "" + ProcessHandle.current().pid());
    Thread.sleep(350);
    return count.update(n -> n + 1);
  }
}
