package io.tenure.runtime;

import io.tenure.runtime.alarms.AlarmTable;
import java.util.Optional;
import java.util.ServiceLoader;

/** The turn of Tenure's own alarm, which erases deleted data without the object's code. */
public final class Sweeps {
  /** Empty only in the tests of modules that do without Yjs. */
  private static final Optional<RoomDocument.Factory> DOCUMENTS =
      ServiceLoader.load(RoomDocument.Factory.class, Sweeps.class.getClassLoader()).findFirst();

  /**
   * What a sweep needs to know of its host.
   *
   * @param lastGoneEvent the last event that went with a deletion or an earlier sweep
   * @param mayDropEvents false while a host may run that would take that for a deletion
   */
  public record Moment(long nowMillis, long lastGoneEvent, boolean mayDropEvents) {}

  private Sweeps() {}

  /**
   * Of a Yjs room's events that are gone, the last that went with the room itself and not with a
   * sweep. It may have to load a row.
   */
  public static long lastDeletedEvent(TurnState state, long lastGoneEvent) {
    return lastGoneEvent == 0 || DOCUMENTS.isEmpty()
        ? lastGoneEvent
        : DOCUMENTS.get().lastDeletedEvent(state, lastGoneEvent);
  }

  /**
   * Sets the alarm for a state that has come without it, if its own rows say that deleted data is
   * left. Returns whether it has. It may have to load rows, which may hold anything.
   */
  public static boolean resume(TurnState state) {
    boolean isUnfinished =
        SqlEngine.INSTALLED.filter(it -> it.needsSweep(state)).isPresent()
            || DOCUMENTS.filter(it -> it.needsSweep(state)).isPresent();
    try {
      if (!isUnfinished || AlarmTable.readFrom(state).find(AlarmTable.SWEEP).isPresent()) {
        return false;
      }
      // Its first turn sets it for the time that the rows name.
      AlarmTable.readFrom(state).ensureSweepBy(0, state);
      return true;
    } catch (AlarmTable.Damaged _) {
      return false;
    }
  }

  /** The alarm has been removed from the state, and is set again if work remains. */
  public static Outcome run(TurnState state, Moment moment) {
    Outcome ofSql = SqlEngine.INSTALLED.orElseThrow().sweep(state, moment.nowMillis());
    return ofSql instanceof Outcome.Returned
        ? DOCUMENTS.flatMap(it -> it.sweep(state, moment)).orElse(ofSql)
        : ofSql;
  }
}
