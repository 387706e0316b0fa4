package io.tenure.runtime;

import java.util.Optional;
import java.util.ServiceLoader;

/** The turn of Tenure's own alarm, which erases deleted data without the object's code. */
public final class Sweeps {
  /** Empty only in the tests of modules that do without Yjs. */
  private static final Optional<RoomDocument.Factory> DOCUMENTS =
      ServiceLoader.load(RoomDocument.Factory.class, Sweeps.class.getClassLoader()).findFirst();

  private Sweeps() {}

  /** The alarm has been removed from the state, and is set again if work remains. */
  public static Outcome run(TurnState state, long nowMillis) {
    Outcome ofSql = SqlEngine.INSTALLED.orElseThrow().sweep(state, nowMillis);
    return ofSql instanceof Outcome.Returned
        ? DOCUMENTS.flatMap(it -> it.sweep(state, nowMillis)).orElse(ofSql)
        : ofSql;
  }
}
