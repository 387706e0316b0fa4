package io.tenure.host.outbox;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Layout;
import io.tenure.host.turn.OutboxRows;
import io.tenure.runtime.TurnState;
import io.tenure.wire.DeadLetter;
import io.tenure.wire.DeadLetterHead;
import io.tenure.wire.Generations;
import io.tenure.wire.StateKeys;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * An object's dead letters: the messages and effects of its own that have failed, and that it had
 * no hook to hear of. They stay until an operator discards or resends them.
 *
 * <p>The commit that adds a letter also takes its item out of the outbox, and the commit that
 * resends one also removes it. So accepted work is always in exactly one of the two places. The
 * letters are rows of the object, and so fail over, move and are backed up with it. They outlive
 * its deletion. This is a stored format:
 *
 * <pre>
 * fa         DeadLetterHead, from which the shard counts the letters
 * fa number  DeadLetter
 * </pre>
 *
 * <p>Any read may throw {@link TurnState.NotLoaded}.
 */
public record DeadLetterRows(TurnState state) {
  /** No letter is added to an object that has so many, or so many bytes of them. */
  public static final int MOST_LETTERS = 1_000_000;

  public static final long MOST_BYTES = 1L << 30;

  DeadLetterHead head() {
    return OutboxRows.parse(DeadLetterHead.parser(), state.get(StateKeys.DEAD_LETTER_HEAD));
  }

  /**
   * Gives the letter the next number. Returns false, and writes nothing, if there is no room.
   *
   * <p>Numbers start at the generation's floor, as epochs do. The cluster that was backed up may
   * have gone on to number letters, and a request that names those must not take others.
   */
  public boolean add(DeadLetter letter, Layout layout) {
    DeadLetterHead head = head();
    if (head.getIsFull()) {
      return false;
    }
    long floor = Generations.epochFloor(layout.map().getGeneration());
    long number = Math.max(head.getLastNumber(), floor) + 1;
    ByteString row = letter.toBuilder().setNumber(number).build().toByteString();
    state.put(keyOf(number), row);
    putHead(
        head.toBuilder()
            .setLastNumber(number)
            .setLetters(head.getLetters() + 1)
            .setBytes(head.getBytes() + row.size()));
    return true;
  }

  /** The first letter whose number is in (after, through]. */
  Optional<DeadLetter> first(long after, long through) {
    long from = Math.max(after, head().getGoneThroughNumber()) + 1;
    return state.range(keyOf(from), keyOf(through + 1), 1, /* downwards= */ false).stream()
        .map(row -> OutboxRows.parse(DeadLetter.parser(), row.getValue()))
        .findFirst();
  }

  /** The letters must be the first ones that follow this number. */
  void removeAfter(long after, List<DeadLetter> letters) {
    if (letters.isEmpty()) {
      return;
    }
    DeadLetterHead.Builder head = head().toBuilder();
    for (DeadLetter letter : letters) {
      state.delete(keyOf(letter.getNumber()));
      head.setLetters(head.getLetters() - 1).setBytes(head.getBytes() - letter.getSerializedSize());
    }
    if (head.getLetters() == 0) {
      head.setGoneThroughNumber(head.getLastNumber());
    } else if (after <= head.getGoneThroughNumber()) {
      head.setGoneThroughNumber(letters.getLast().getNumber());
    }
    putHead(head);
  }

  /** Their numbers stay used. */
  public void removeAll() {
    DeadLetterHead head = head();
    if (head.getLetters() > 0) {
      state.clear(keyOf(0), keyOf(head.getLastNumber() + 1));
      putHead(
          head.toBuilder().clearLetters().clearBytes().setGoneThroughNumber(head.getLastNumber()));
    }
  }

  private void putHead(DeadLetterHead.Builder head) {
    head.setIsFull(head.getLetters() >= MOST_LETTERS || head.getBytes() >= MOST_BYTES);
    state.put(StateKeys.DEAD_LETTER_HEAD, head.build().toByteString());
  }

  private static ByteString keyOf(long number) {
    return StateKeys.DEAD_LETTER_HEAD.concat(
        ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(number).array()));
  }
}
