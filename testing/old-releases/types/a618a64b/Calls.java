package stored;

import io.tenure.api.*;

/** From this release on, a call that follows `now()` needs a name. */
final class Calls {
  private Calls() {}

  static ObjectRef<Tally> lasting(ObjectRef<Tally> callee) {
    return callee.independently("pay");
  }
}
