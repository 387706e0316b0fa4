package io.tenure.yjs;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.runtime.TurnState;
import io.tenure.wire.Hashes;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.StateKeys;
import java.util.Optional;

/**
 * Tells the editors of a document that an operator has set back from those of the one before.
 *
 * <p>The two documents have the same authors, so {@link DeletedAuthors} alone cannot. An earlier
 * copy may even differ only by deletions. So the restored document has one more author, with one
 * struct that has no content. Whoever has loaded it has that struct, and no earlier copy has.
 *
 * @param event the number that the restore has skipped
 */
record RestoreMark(long event) {
  /** Empty unless a restore has replaced the state after the document had begun. */
  static Optional<RestoreMark> in(TurnState state, long beganAfterEvent) {
    ByteString stored = state.get(StateKeys.RESTORE_HEAD);
    try {
      long event = stored == null ? 0 : RestoreHead.parseFrom(stored).getReplacedAtEvent();
      return event > beganAfterEvent ? Optional.of(new RestoreMark(event)) : Optional.empty();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a host runs no turn with such a record", e);
    }
  }

  /** It has 32 bits, as those that Yjs draws have. */
  long author() {
    return Hashes.mix(event) & 0xffff_ffffL;
  }

  ByteString update() {
    var out = new UpdateWriter(Long.MAX_VALUE);
    out.add(Struct.placeless(new Struct.Id(author(), 0), new Content.Absent(Content.COLLECTED, 1)));
    return out.finish().getFirst();
  }

  /**
   * Whether the update is a copy of the document from before the restore, whose deletions could
   * undo that. Only a copy repeats what the document has, and a later one has the mark too.
   */
  boolean isMissingFromCopy(ByteString update, DeletedAuthors earlier, StateVector document) {
    boolean repeats =
        UpdateReader.hasStruct(
            update,
            it ->
                earlier.contains(it.id().client())
                    && it.start() < document.clockOf(it.id().client()));
    return repeats
        && !UpdateReader.hasStruct(update, it -> it.id().client() == author())
        && Messages.deletesAnything(update);
  }

  boolean isIn(byte[] stateVector) {
    return StateVector.decode(ByteString.copyFrom(stateVector), it -> it == author())
            .clockOf(author())
        > 0;
  }
}
