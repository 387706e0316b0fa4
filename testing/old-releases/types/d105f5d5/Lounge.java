package stored;

import io.tenure.api.*;

/** Keeps its sockets in its state, so it must hear that those of the old release are gone. */
public final class Lounge extends DurableObject {
  private final DurableMap<Boolean> present = map("present", Boolean.class);
  private final Cell<Long> closes = cell("closes", 0L);

  @Override
  protected void onPresence(Presence change) {
    if (change.first()) {
      present.clear();
    }
    change.joined().forEach(socket -> present.put(socket, true));
    change.left().forEach(present::remove);
  }

  public void closeOne() {
    closeSocket(present.first(1).keySet().iterator().next(), "closed", "one too many");
    closes.update(n -> n + 1);
  }

  @ReadOnly
  public String describe() {
    return present.size() + " present, " + closes.get() + " closed";
  }
}
