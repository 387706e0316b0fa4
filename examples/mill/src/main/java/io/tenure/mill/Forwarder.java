package io.tenure.mill;

import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;

/**
 * A counter whose value is kept by another object, which it calls. To its clients it must look like
 * any counter, so a call that was applied twice shows as an addition that nobody made.
 */
public final class Forwarder extends DurableObject {
  private final Cell<Long> total = cell("total", 0L);

  public long add(long by) {
    try {
      return keeper().call(Forwarder::addHere, by);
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

  public long addHere(long by) {
    return total.update(n -> n + by);
  }

  @ReadOnly
  public long getHere() {
    return total.get();
  }

  private ObjectRef<Forwarder> keeper() {
    return object(Forwarder.class, name() + "-keeper");
  }
}
