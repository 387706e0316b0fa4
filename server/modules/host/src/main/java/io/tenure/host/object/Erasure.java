package io.tenure.host.object;

import com.google.protobuf.ByteString;
import io.tenure.host.calls.KeptAnswers;
import io.tenure.host.outbox.DeadLetterRows;
import io.tenure.host.outbox.IncomingMessage;
import io.tenure.host.turn.ClosedSockets;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.RawSocketRows;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.TurnState;
import io.tenure.wire.EraseRequest;
import io.tenure.wire.Erased;
import io.tenure.wire.Erased.Stage;
import io.tenure.wire.ErasureRecord;
import io.tenure.wire.ErasureRecord.Made;
import io.tenure.wire.StateKeys;
import java.util.Optional;
import java.util.Set;

/**
 * One request of an operator's command to erase an object. However often that command asks, it
 * deletes nothing that a client has written after its first erasure.
 *
 * <p>Work that is under way outlives an erasure, and its hooks may save the object's data again.
 * Nothing tells those writes from a client's. So the command first gives such work time to end. If
 * some is left even so, a repeat erases its traces only from an object that is still blank.
 *
 * <p>Every method may throw {@link TurnState.NotLoaded}.
 *
 * @param deletion deletes the object in this turn
 */
record Erasure(Turn turn, Runnable deletion) {
  /** A command's repeat is known as one until the object has had so many later erasures. */
  private static final int REMEMBERED_COMMANDS = 256;

  Erased serve(EraseRequest request) {
    ErasureRecord stored =
        OutboxRows.parse(ErasureRecord.parser(), turn.get(StateKeys.ERASURE_RECORD));
    ErasureRecord.Builder record = stored.toBuilder();
    if (stored.getPurgedIn() != request.getCluster()) {
      record.clearPurgedCount().clearPurgedIn();
    }
    if (request.getPurgedCount() != 0) {
      record.setPurgedIn(request.getCluster());
      record.setPurgedCount(Math.max(record.getPurgedCount(), request.getPurgedCount()));
      return save(stored, record, /* isWrittenSince= */ false, /* hadNoState= */ false);
    }
    Optional<Made> earlier =
        stored.getMadeList().stream()
            .filter(it -> request.hasCommand() && it.getCommand() == request.getCommand())
            .findFirst();
    boolean hasWork = UnfinishedWork.isIn(turn);
    if (earlier.isEmpty() && hasWork && request.getWaitsForWork()) {
      closeRawSockets();
      return new Erased(Stage.POSTPONED, 0, /* hadNoState= */ false, /* needsPurge= */ false);
    }
    boolean hadNoState = earlier.map(Made::getFoundNoState).orElseGet(this::hasNoState);
    boolean isWrittenSince = earlier.isPresent() && stored.hasLeftWork() && !isBlank(stored);
    if (earlier.isEmpty()) {
      remember(request, hadNoState, record);
      erase(hasWork, record);
    } else if (stored.hasLeftWork() && !hasWork && !isWrittenSince) {
      erase(/* hasWork= */ false, record);
    }
    if (!record.getNextSender().isEmpty()) {
      record.setNextSender(IncomingMessage.forgetReasonsOfFailures(turn, record.getNextSender()));
    }
    return save(stored, record, isWrittenSince, hadNoState);
  }

  private Erased save(
      ErasureRecord stored,
      ErasureRecord.Builder record,
      boolean isWrittenSince,
      boolean hadNoState) {
    if (!record.build().equals(stored)) {
      turn.put(StateKeys.ERASURE_RECORD, record.build().toByteString());
    }
    return new Erased(
        stageOf(record, isWrittenSince),
        record.getCount(),
        hadNoState,
        /* needsPurge= */ record.getPurgedCount() != record.getCount());
  }

  private static Stage stageOf(ErasureRecord.Builder record, boolean isWrittenSince) {
    if (!record.getNextSender().isEmpty()) {
      return Stage.PARTLY_DONE;
    } else if (isWrittenSince) {
      return Stage.WRITTEN_SINCE;
    }
    return record.hasLeftWork() ? Stage.UNFINISHED : Stage.DONE;
  }

  /** They would not end by themselves. */
  private void closeRawSockets() {
    if (turn.get(StateKeys.RAW_STREAMS) != null) {
      // A turn that only writes is plain, and nobody would ask it about its streams.
      turn.showRawSockets(Set.of());
      RawSocketRows.voidStreams(turn);
    }
  }

  private static void remember(
      EraseRequest request, boolean hadNoState, ErasureRecord.Builder record) {
    if (request.hasCommand()) {
      record.addMadeBuilder().setCommand(request.getCommand()).setFoundNoState(hadNoState);
    }
    if (record.getMadeCount() > REMEMBERED_COMMANDS) {
      record.removeMade(0);
    }
  }

  private void erase(boolean hasWork, ErasureRecord.Builder record) {
    deletion.run();
    turn.numberSilentDeletion();
    new DeadLetterRows(turn).removeAll();
    ClosedSockets.forgetAll(turn);
    KeptAnswers.withdrawAll(turn);
    record.setCount(new RestoreRows(turn).noteErasure());
    record.setNextSender(OutboxRows.keyOfReceivedFrom("")).clearLeftWork();
    if (hasWork) {
      record.setLeftWork(numbers());
    }
  }

  private boolean isBlank(ErasureRecord record) {
    return hasNoState() && numbers().equals(record.getLeftWork());
  }

  private boolean hasNoState() {
    return turn.range(ByteString.EMPTY, StateKeys.LASTING, 1, /* downwards= */ false).isEmpty();
  }

  private ErasureRecord.Numbers numbers() {
    return ErasureRecord.Numbers.newBuilder()
        .setLastEvent(turn.lastEvent())
        .setLastOutboxItem(new OutboxRows(turn).head().getLastNumber())
        .build();
  }
}
