package stored;

import io.tenure.api.*;

final class Calls {
  private Calls() {}

  /** Until 1dec419f, every call stays done if its turn fails. */
  static ObjectRef<Tally> lasting(ObjectRef<Tally> callee) {
    return callee;
  }
}
