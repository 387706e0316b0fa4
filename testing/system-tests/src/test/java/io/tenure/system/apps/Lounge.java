package io.tenure.system.apps;

import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Presence;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.util.Map;
import java.util.Set;

/** Keeps a list of who is here. */
public final class Lounge extends DurableObject {
  private final DurableMap<Boolean> here = map("here", Boolean.class);
  private int callsOnThisInstance;

  @Override
  protected void onPresence(Presence change) {
    if (change.first()) {
      here.all().keySet().forEach(here::remove);
    }
    change.left().forEach(here::remove);
    change.joined().forEach(id -> here.put(id, true));
  }

  @ReadOnly
  public Set<String> who() {
    return here.all().keySet();
  }

  @SuppressWarnings("DoNotCallSuggester")
  public void book(int seat) {
    throw new Rejected("taken", "that seat is taken", Map.of("free", seat + 1));
  }

  /** Returns how many times this instance has been asked to. */
  public int say(String text) {
    emit(text);
    return ++callsOnThisInstance;
  }
}
