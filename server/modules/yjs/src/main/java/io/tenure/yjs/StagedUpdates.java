package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.Rejected;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The large updates of one document of which only some parts have come. They are stored in the
 * document's own form, as chunks and an outline, but nobody reads them until they are complete.
 *
 * <p>A sender may die between two parts. Its update is dropped once so many parts of other updates
 * have come since its last, which bounds what such leftovers take.
 */
final class StagedUpdates {
  /**
   * What has come of one update so far.
   *
   * @param serial the number of its latest part, among all that the document has been sent
   */
  @SuppressWarnings("ArrayRecordComponent") // It is stored, and never compared.
  record Progress(long serial, int parts, int chunks, int chunkBytes, byte[] outline) {}

  /**
   * Its chunks are stored here under these keys, until they are {@link #remove removed}.
   *
   * @param hasDeletionsInChunks whether it has deletions that its outline leaves out
   * @param needs what its structs rest on
   */
  record Complete(
      List<String> chunkKeys,
      int chunkBytes,
      ByteString outline,
      boolean hasDeletionsInChunks,
      StateVector needs) {}

  private static final Pattern ID = Pattern.compile("[\\w-]{1,64}");

  /** Twice what the largest message can come to. */
  private static final int MOST_BYTES = 2 * Yjs.MAX_MESSAGE_BYTES;

  /** The largest message has about 2,700 if it holds only the smallest values, such as booleans. */
  static final int MOST_PARTS = 4_000;

  private static final int MOST_PARTS_OF_OTHERS = 500;
  private static final Progress NONE = new Progress(0, 0, 0, 0, new byte[] {0, 0});

  private final DurableMap<Progress> progress;
  private final DurableMap<byte[]> chunks;
  private final DurableMap<String> idsBySerial;
  private final DurableMap<Boolean> withDeletionsInChunks;
  private final DurableMap<byte[]> needs;
  private final Cell<Long> lastSerial;

  StagedUpdates(
      DurableMap<Progress> progress,
      DurableMap<byte[]> chunks,
      DurableMap<String> idsBySerial,
      DurableMap<Boolean> withDeletionsInChunks,
      DurableMap<byte[]> needs,
      Cell<Long> lastSerial) {
    this.needs = needs;
    this.withDeletionsInChunks = withDeletionsInChunks;
    this.progress = progress;
    this.chunks = chunks;
    this.idsBySerial = idsBySerial;
    this.lastSerial = lastSerial;
  }

  /** Deletions beyond so many go from the outline into a chunk. */
  void add(String id, int index, MergedUpdates part, int mostDeletionsInOutline) {
    Progress before = requireParts(id, index);
    if (index == 0 && !chunks.withPrefix(id + "/").first(1).isEmpty()) {
      throw new Rejected("the document still holds chunks of an update with this id");
    }
    int count = before.chunks;
    int bytes = before.chunkBytes;
    List<ByteString> added = new ArrayList<>(part.compactedStructs(Yjs.CHUNK_BYTES));
    part.add(ByteString.copyFrom(before.outline));
    if (part.deletionCount() > mostDeletionsInOutline) {
      added.add(UpdateWriter.of(part.takeDeletions()));
      withDeletionsInChunks.put(id, true);
    }
    for (ByteString chunk : added) {
      chunks.put(keyOf(id, count++), chunk.toByteArray());
      bytes += chunk.size();
    }
    if (bytes > MOST_BYTES || index >= MOST_PARTS) {
      throw new Rejected("an update has too many parts, or too large ones");
    }
    long serial = lastSerial.update(last -> last + 1);
    progress.put(id, new Progress(serial, index + 1, count, bytes, Yjs.outlineOf(part)));
    idsBySerial.remove(Yjs.keyOf(before.serial));
    idsBySerial.put(Yjs.keyOf(serial), id);
    String abandoned = idsBySerial.get(Yjs.keyOf(serial - MOST_PARTS_OF_OTHERS));
    if (abandoned != null) {
      drop(abandoned);
    }
  }

  /** Notes what a part rests on. A later part may bring that. */
  void addNeeds(String id, ByteString part) {
    ByteString all = needsOf(id).addNeedsOf(part).encode();
    if (all.size() > Yjs.MAX_PART_BYTES) {
      throw new Rejected("an update has too many authors");
    }
    needs.put(id, all.toByteArray());
  }

  private StateVector needsOf(String id) {
    byte[] stored = needs.get(id);
    return stored == null
        ? new StateVector()
        : StateVector.decode(ByteString.copyFrom(stored), _ -> true);
  }

  /** The update, which must have so many parts. */
  Complete find(String id, int parts) {
    Progress found = requireParts(id, parts);
    return new Complete(
        chunkKeysOf(id, found),
        found.chunkBytes,
        ByteString.copyFrom(found.outline),
        withDeletionsInChunks.get(id) != null,
        needsOf(id));
  }

  /** Forgets all of an update but its chunks. */
  void end(String id) {
    idsBySerial.remove(Yjs.keyOf(progressOf(id).serial));
    progress.remove(id);
    if (withDeletionsInChunks.get(id) != null) {
      withDeletionsInChunks.remove(id);
    }
    needs.remove(id);
  }

  void drop(String id) {
    chunkKeysOf(id, progressOf(id)).forEach(this::remove);
    end(id);
  }

  private static List<String> chunkKeysOf(String id, Progress progress) {
    return IntStream.range(0, progress.chunks).mapToObj(i -> keyOf(id, i)).toList();
  }

  private Progress progressOf(String id) {
    Progress stored = progress.get(id);
    return stored == null ? NONE : stored;
  }

  byte[] chunk(String key) {
    return chunks.get(key);
  }

  /** In the order of their keys. */
  Collection<byte[]> chunksOf(String id) {
    return chunks.withPrefix(id + "/").all().values();
  }

  void remove(String chunkKey) {
    chunks.remove(chunkKey);
  }

  private static String keyOf(String id, int chunk) {
    return id + "/" + Yjs.keyOf(chunk);
  }

  private Progress requireParts(String id, int parts) {
    if (!ID.matcher(id).matches()) {
      throw new Rejected("an update's id is 1 to 64 letters, digits, dashes or underscores");
    }
    Progress found = progressOf(id);
    if (found.parts != parts) {
      throw new Rejected(Yjs.START_AGAIN, "a part of the update is missing");
    }
    return found;
  }
}
