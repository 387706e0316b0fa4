package stored;

import io.tenure.api.*;

/** No set has this. The test deploys it, as an author does who has upgraded. */
final class Calls {
  private Calls() {}

  static ObjectRef<Tally> lasting(ObjectRef<Tally> callee) {
    return callee.independently("pay");
  }
}
