import io.tenure.api.*;
import java.util.*;

public final class Docs extends DurableObject {
  private final Cell<String> saved = cell("saved", "");

  public String upload(byte[] data, Optional<String> folder) { return saved.update(all -> all + folder + ";"); }
  @ReadOnly public String echo(Optional<String> text, Optional<Long> number, Optional<Json> json) { return text + " " + number + " " + json; }
  @ReadOnly public String saved() { return saved.get(); }
}
