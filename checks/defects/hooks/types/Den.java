import io.tenure.api.*;
import java.util.*;

/** A room that forgets who is there at its first change of presence. A bot takes a seat once a slow service has started it. */
public final class Den extends DurableObject {
  record StartBot(long readyAtMillis) implements Effect {
    @Override
    public String run(Context context) throws Exception {
      Thread.sleep(Math.max(0, readyAtMillis - System.currentTimeMillis()));
      return "bot of epoch " + context.epoch();
    }
  }

  private final DurableMap<Boolean> here = map("here", Boolean.class);
  private final DurableLog<String> turns = log("turns", String.class);

  @Override
  protected void onPresence(Presence change) {
    if (change.first()) {
      here.clear();
      turns.append("first");
    }
  }

  public void invite(long readyAtMillis) { startEffect(new StartBot(readyAtMillis)); }

  @Override
  protected void onEffect(EffectResult result) { here.put("bot", true); turns.append(result.value().as(String.class)); }

  @ReadOnly
  public Map<String, List<String>> look() { return Map.of("here", List.copyOf(here.all().keySet()), "turns", turns.last(10)); }
}
