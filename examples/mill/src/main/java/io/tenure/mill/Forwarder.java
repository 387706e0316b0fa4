package io.tenure.mill;

import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;

/**
 * A counter whose value is kept by another object, which it calls. To its clients it must look like
 * any counter. Each addition has an id, and one that arrives twice adds a million, which no number
 * of calls with unknown outcomes can explain.
 */
public final class Forwarder extends DurableObject {
  private final Cell<Long> total = cell("total", 0L);
  private final DurableMap<Boolean> seen = map("seen", Boolean.class);

  public long add(long by, String id) {
    try {
      return keeper().call(Forwarder::addHere, by, id);
    } catch (CallFailed failed) {
      // An earlier attempt's result has been forgotten, so the outcome is unknown, as after a
      // timeout.
      throw failed.code().equals("key_expired")
          ? new CallFailed("timeout", failed.getMessage())
          : failed;
    }
  }

  @ReadOnly
  public long get() {
    return keeper().call(Forwarder::getHere);
  }

  public long addHere(long by, String id) {
    long amount = seen.containsKey(id) ? 1_000_000 : by;
    seen.put(id, true);
    return total.update(n -> n + amount);
  }

  @ReadOnly
  public long getHere() {
    return total.get();
  }

  private ObjectRef<Forwarder> keeper() {
    return object(Forwarder.class, name() + "-keeper");
  }
}
