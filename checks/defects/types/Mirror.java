import io.tenure.api.*;
import java.util.*;

/** Gives back what it is sent. */
public final class Mirror extends DurableObject {
  public record Pair(String größe, Optional<String> 名前) {}

  private final DurableMap<Json> kept = map("kept", Json.class);

  @ReadOnly
  public String text(String text) { return text; }

  @ReadOnly
  public Map<String, String> names(Map<String, String> value) { return value; }

  @ReadOnly
  public Pair pair(Pair value) { return value; }

  public Json keep(Json value) {
    kept.put("value", value);
    return kept.get("value");
  }
}
