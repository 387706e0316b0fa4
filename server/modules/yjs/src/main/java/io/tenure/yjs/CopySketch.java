package io.tenure.yjs;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;

/**
 * Makes a small update that stands for a client's cached copy of a document, where only its origin
 * matters. It has one clock of each author, and one deletion. It must never be stored.
 */
public final class CopySketch {
  private static final int BYTES_PER_STEP = 128 << 10;

  /** So many still fit into a call. */
  private static final int MOST_AUTHORS = 50_000;

  private final UpdateWriter sketch = new UpdateWriter(Long.MAX_VALUE);
  private final Set<Long> authors = new HashSet<>();
  private final UpdateReader reader;
  private boolean hasDeletion;

  /** Throws {@link MalformedException}. */
  public CopySketch(ByteString copy) {
    reader = new UpdateReader(copy, this::add, this::add);
  }

  private void add(Struct struct) {
    if (authors.add(struct.id().client())) {
      sketch.add(Struct.placeless(struct.id(), new Content.Absent(Content.COLLECTED, 1)));
    }
  }

  private void add(UpdateReader.Deletion range) {
    sketch.add(range);
    hasDeletion = true;
  }

  /** Reads a little, and returns whether more is left. Throws {@link MalformedException}. */
  public boolean readOn() {
    for (int limit = reader.position() + BYTES_PER_STEP; hasMore() && reader.position() < limit; ) {
      reader.next();
    }
    return hasMore();
  }

  private boolean hasMore() {
    return reader.hasNext() && !hasDeletion && authors.size() < MOST_AUTHORS;
  }

  public ByteString finish() {
    return sketch.finish().getFirst();
  }
}
