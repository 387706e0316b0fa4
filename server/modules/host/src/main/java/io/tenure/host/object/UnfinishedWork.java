package io.tenure.host.object;

import com.google.protobuf.ByteString;
import io.tenure.host.calls.EarlierAttempts;
import io.tenure.runtime.TurnState;
import io.tenure.wire.StateKeys;
import java.util.List;

/**
 * The rows that outlive a deletion and may quote the object's data. Another object or a socket is
 * still owed something for each, so an erasure leaves them to go by themselves.
 */
final class UnfinishedWork {
  private static final List<ByteString> PREFIXES =
      List.of(
          of(StateKeys.OUTBOX_ITEM),
          of(StateKeys.UNFINISHED_TURN),
          StateKeys.SAVED_PRESENCE,
          StateKeys.RAW_SOCKET,
          StateKeys.RAW_ATTACHMENT,
          StateKeys.EFFECT_STEPS);

  private UnfinishedWork() {}

  /** It may throw {@link TurnState.NotLoaded}. */
  static boolean isIn(TurnState state) {
    return PREFIXES.stream()
            .anyMatch(it -> !state.range(it, endOf(it), 1, /* downwards= */ false).isEmpty())
        || EarlierAttempts.haveLoggedAnswers(state);
  }

  private static ByteString endOf(ByteString prefix) {
    byte[] end = prefix.toByteArray();
    end[end.length - 1]++;
    return ByteString.copyFrom(end);
  }

  private static ByteString of(byte kind) {
    return ByteString.copyFrom(new byte[] {kind});
  }
}
