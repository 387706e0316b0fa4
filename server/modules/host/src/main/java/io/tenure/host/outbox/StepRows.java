package io.tenure.host.outbox;

import com.google.protobuf.ByteString;
import io.tenure.host.turn.OutboxRows;
import io.tenure.runtime.TurnState;
import io.tenure.wire.SavedStep;
import io.tenure.wire.StateKeys;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The steps that one effect has saved, numbered from 0 in the order of saving. They are rows of the
 * object, and leave in the commit that takes the effect out of the outbox. This is a stored format:
 *
 * <pre>
 * fd 08 effect 0 index  SavedStep
 * fd 08 effect 1 index  its result
 * </pre>
 *
 * <p>So a new run can read all names without any result, and the rows can be deleted by their count
 * alone. Any read may throw {@link TurnState.NotLoaded}.
 *
 * @param effect the number of its item in the outbox
 */
record StepRows(TurnState state, long effect) {
  private static final byte STEP = 0;
  private static final byte RESULT = 1;

  List<SavedStep> all() {
    return !mayHaveAny()
        ? List.of()
        : state
            .range(key(STEP, 0), key(RESULT, 0), Integer.MAX_VALUE, /* downwards= */ false)
            .stream()
            .map(row -> OutboxRows.parse(SavedStep.parser(), row.getValue()))
            .toList();
  }

  int count() {
    return mayHaveAny() ? Math.toIntExact(state.count(key(STEP, 0), key(RESULT, 0))) : 0;
  }

  private boolean mayHaveAny() {
    return new OutboxRows(state).head().getHasSteps();
  }

  ByteString resultOf(int index) {
    return state.get(key(RESULT, index));
  }

  /** This reads the head of the outbox, before it writes. */
  void put(int index, String name, ByteString result) {
    if (!mayHaveAny()) {
      var outbox = new OutboxRows(state);
      outbox.putHead(outbox.head().toBuilder().setHasSteps(true));
    }
    SavedStep step = SavedStep.newBuilder().setName(name).setResultBytes(result.size()).build();
    state.put(key(STEP, index), step.toByteString());
    state.put(key(RESULT, index), result);
  }

  void deleteFirst(int count) {
    for (int index = 0; index < count; index++) {
      state.delete(key(STEP, index));
      state.delete(key(RESULT, index));
    }
  }

  private ByteString key(byte kind, int index) {
    ByteBuffer rest = ByteBuffer.allocate(Long.BYTES + 1 + Integer.BYTES);
    return StateKeys.EFFECT_STEPS.concat(
        ByteString.copyFrom(rest.putLong(effect).put(kind).putInt(index).flip()));
  }
}
