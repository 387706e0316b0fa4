import io.tenure.api.*;
import java.util.*;

/** A room that charges a busy meter for each join, independently, and announces the join by an effect. */
public final class Gate extends DurableObject {
  record Notify(int seconds) implements Effect {
    @Override
    public String run(Context context) throws Exception { Thread.sleep(seconds * 1000L); return ""; }
  }

  private final DurableLog<String> lines = log("lines", String.class);

  @Override
  protected void onPresence(Presence change) {
    for (String id : change.joined()) {
      object(Gate.class, "meter").independently().call(Gate::charge, id);
      startEffect(new Notify(0));
      lines.append(id);
    }
  }

  public long charge(String id) { return lines.append(id); }

  /** The service is slow for a while, so effects pile up. */
  public void announce(int count) { for (int i = 0; i < count; i++) startEffect(new Notify(i < 64 ? 15 : 0)); }

  @ReadOnly
  public List<String> lines() { return lines.last(10_000); }
}
