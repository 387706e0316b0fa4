package io.tenure.host.alarms;

import com.google.protobuf.ByteString;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.alarms.AlarmTable;

/**
 * An alarm that one step of a transaction clears or moves, and a later one sets back, is still the
 * same alarm. The later step's code sees only what the earlier one has left, so this gives the
 * alarm back its stored key.
 */
public final class StepAlarms {
  /** Null if there are none, or no step came before. */
  private ByteString stored;

  /**
   * To be called before the turn adopts the earlier steps.
   *
   * @throws TurnState.NotLoaded if the object's alarms have to be fetched first
   */
  public void readStored(Turn turn) {
    stored = turn.get(AlarmTable.KEY);
  }

  /** A deletion ends all alarms, so those that are set after one get no key. */
  public void restoreKeysIn(Turn turn) {
    if (stored != null && !turn.deletesObject() && changesAlarms(turn)) {
      AlarmTable.readFrom(turn).withCallKeysOf(AlarmTable.decode(stored)).writeTo(turn);
    }
  }

  private static boolean changesAlarms(Turn turn) {
    return turn.writes().stream().anyMatch(it -> it.getKey().equals(AlarmTable.KEY));
  }
}
