package io.tenure.yjs;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Divides a large update into parts that mean the same together, so that a host's turns stay short.
 * It reads only as far as the next part, so the work between two parts is short too. No client may
 * be given some of the parts without the rest.
 */
public final class UpdateSplitter {
  /** An update of up to this size is saved in one turn. */
  private static final int UNDIVIDED_BYTES = Yjs.CHUNK_BYTES / 2;

  private final UpdateWriter writer = new UpdateWriter(Yjs.CHUNK_BYTES);
  private final Queue<ByteString> parts = new ArrayDeque<>();
  private final UpdateReader reader;

  /** Throws {@link MalformedException}. */
  public UpdateSplitter(ByteString update) {
    reader = new UpdateReader(update, writer::add, writer::add);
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
