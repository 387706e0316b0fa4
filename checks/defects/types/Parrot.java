import io.tenure.api.*;
import java.util.Map;

/** Counts each word that it is told, and says it back many times. */
public final class Parrot extends DurableObject {
  private final DurableMap<Integer> heard = map("heard", Integer.class);

  public String tell(String word, int times) {
    heard.put(word, heard.get(word) == null ? 1 : heard.get(word) + 1);
    return word.repeat(times);
  }

  @ReadOnly
  public Map<String, Integer> heard() { return heard.all(); }
}
