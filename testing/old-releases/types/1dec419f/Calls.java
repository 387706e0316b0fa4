package stored;

import io.tenure.api.*;

final class Calls {
  private Calls() {}

  static ObjectRef<Tally> lasting(ObjectRef<Tally> callee) {
    return callee.independently();
  }
}
