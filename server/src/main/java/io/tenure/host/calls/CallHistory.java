package io.tenure.host.calls;

import io.tenure.wire.CallLog;
import io.tenure.wire.KeyedCall;
import java.util.List;

/**
 * Lets work that has no key repeat the independent calls of a turn that has failed, also in several
 * turns that each do a part of it. It is only in memory, like that work.
 *
 * @param turnKey what random ids follow from, or null if the next turn must draw other ones
 * @param rootKey what the keys of independent calls follow from
 * @param settled the calls of the parts that are over, whose keys no other call may get
 */
public record CallHistory(
    String turnKey, String rootKey, boolean hasChainedKeys, CallLog log, List<KeyedCall> settled) {

  /** For a turn that does a part of the same work. */
  public CallHistory forAnotherTurn() {
    return new CallHistory(null, rootKey, hasChainedKeys, log, settled);
  }
}
