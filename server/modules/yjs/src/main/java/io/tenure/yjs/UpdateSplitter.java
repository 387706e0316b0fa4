package io.tenure.yjs;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Divides a large update into parts that mean the same together, so that a host's turns stay short.
 * It reads only as far as the next part, so the work between two parts is short too. No client may
 * be given some of the parts without the rest.
 *
 * <p>A value that fits into no part is left out, and only its place is kept. That is right if the
 * update deletes it, as it does after an undo, for which an editor keeps the content. Deletions
 * come last, so {@link #lacksAValue} tells only at the end whether the parts may be committed.
 */
public final class UpdateSplitter {
  /** An update of up to this size is saved in one turn. */
  private static final int UNDIVIDED_BYTES = Yjs.CHUNK_BYTES / 2;

  private final UpdateWriter writer = new UpdateWriter(Yjs.CHUNK_BYTES);
  private final Queue<ByteString> parts = new ArrayDeque<>();
  private final List<Struct.Id> leftOut = new ArrayList<>();
  private final UpdateReader reader;

  /** Throws {@link MalformedException}. */
  public UpdateSplitter(ByteString update) {
    reader = new UpdateReader(update, this::add, this::add);
  }

  private void add(Struct struct) {
    if (struct.mostBytes() <= Yjs.MAX_PART_BYTES) {
      writer.add(struct);
    } else if (struct.middle() < struct.end()) {
      add(struct.slice(struct.start(), struct.middle()));
      add(struct.slice(struct.middle(), struct.end()));
    } else {
      leftOut.add(struct.id());
      writer.add(struct.emptied());
    }
  }

  private void add(UpdateReader.Deletion range) {
    leftOut.removeIf(
        id ->
            id.client() == range.client()
                && id.clock() >= range.start()
                && id.clock() < range.end());
    writer.add(range);
  }

  /** Whether the update has been read to its end, and keeps a value that was left out. */
  public boolean lacksAValue() {
    return !reader.hasNext() && !leftOut.isEmpty();
  }

  /** Deletions alone cost a turn little, so they are divided only if a call cannot carry them. */
  public static boolean isNeededFor(ByteString update) {
    return update.size()
        > (Messages.insertsAnything(update) ? UNDIVIDED_BYTES : Yjs.MAX_PART_BYTES);
  }

  public boolean hasNext() {
    return !parts.isEmpty() || reader.hasNext();
  }

  /** Throws {@link MalformedException}. */
  public ByteString next() {
    if (parts.isEmpty()) {
      readAhead();
    }
    return parts.remove();
  }

  /** How many parts have been made, and not yet taken. */
  public int waitingParts() {
    return parts.size();
  }

  /**
   * Makes a further part or a few, or returns false if all are made. Throws {@link
   * MalformedException}.
   */
  public boolean readAhead() {
    boolean hasMore = reader.hasNext();
    int limit = reader.position() + UNDIVIDED_BYTES;
    for (int made = parts.size(); parts.size() == made && reader.hasNext(); ) {
      reader.next();
      boolean isEnough = !reader.hasNext() || reader.position() >= limit;
      parts.addAll(isEnough ? writer.finish() : writer.takeFinished());
    }
    return hasMore;
  }
}
