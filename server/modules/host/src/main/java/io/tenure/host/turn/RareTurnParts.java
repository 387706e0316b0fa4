package io.tenure.host.turn;

import io.tenure.runtime.Outcome;
import io.tenure.runtime.SocketOutput;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.wire.KeyRange;
import io.tenure.wire.Load;
import io.tenure.wire.RareParts;
import io.tenure.wire.Strikes;
import java.util.List;
import java.util.Set;

/**
 * All of a {@link Turn} but its reads, writes and events. Most turns have nothing else, and share
 * one empty instance.
 */
final class RareTurnParts {
  /** Nothing may be stored in this one. */
  static final RareTurnParts NONE = new RareTurnParts();

  Set<KeyRange> clears = Set.of();
  List<SocketOutput> socketOutputs = List.of();
  Set<Long> rawStreams = Set.of();
  boolean isAdmittingRawSocket;
  List<Outgoing> posted = List.of();
  long postedBytes;
  Set<String> streamedEffects = Set.of();
  OutboxAllowance outboxAllowance = OutboxAllowance.NEW_WORK;
  boolean isOutboxAtStandstill;

  /** Null until the code has called another object or read the clock. */
  CallJournal journal;

  int randomIds;

  /** Null until the code cancels an effect. */
  Cancellations cancellations;

  boolean watchesFields;
  boolean mayHaveChangedFields;
  boolean isStep;
  boolean deletesObject;
  long skipsEventsThrough;
  boolean dropsEvents;
  long erasures;

  /** How many of the events are those of earlier calls in the same transaction. */
  int adoptedEvents;

  /** Whether the last deletion was such a call's, and whether a later call has emitted. */
  boolean followsDeletion;

  boolean emitsAfterDeletion;

  /** Null unless the turn changes the strikes in the lease. */
  Strikes strikes;

  /** Null unless the running code waits for what it lacks. */
  Turn.Waiter waiter;

  /** What this run has demanded, or what has failed just before it. Mostly null. */
  Upkeep upkeep;

  /** Null unless the turn has very many writes, and is about to be committed. */
  StagedWrites staged;

  /** See {@link Changes#erasingBytes}. */
  long erasingBytes;

  boolean isSweep;
  long wantedRoomBytes;
  boolean lackedRoom;
  Load missing;
  Outcome failure;
  boolean calledOff;

  boolean erases() {
    return deletesObject || !clears.isEmpty();
  }

  boolean needCommit() {
    return erases() || dropsEvents || strikes != null || isSweep;
  }

  RareParts.Builder addTo(RareParts.Builder parts) {
    if (erases()) {
      parts.setDeletesObject(deletesObject).addAllClears(clears);
      parts.setEmitsAfterDeletion(emitsAfterDeletion);
    }
    parts
        .setSkipsEventsThrough(skipsEventsThrough)
        .setDropsEvents(dropsEvents)
        .setErasures(erasures)
        .setIsSweep(isSweep);
    return strikes == null ? parts : parts.setStrikes(strikes);
  }
}
