package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.Rejected;
import java.util.Collection;
import java.util.SequencedMap;
import java.util.regex.Pattern;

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

  record Complete(Collection<byte[]> chunks, ByteString outline) {}

  private static final Pattern ID = Pattern.compile("[\\w-]{1,64}");

  /** Twice what a message of 4 MiB can come to, and well within what one turn may write. */
  private static final int MOST_BYTES = 8 << 20;

  private static final int MOST_PARTS = 1_000;
  private static final int MOST_PARTS_OF_OTHERS = 500;
  private static final Progress NONE = new Progress(0, 0, 0, 0, new byte[] {0, 0});

  private final DurableMap<Progress> progress;
  private final DurableMap<byte[]> chunks;
  private final DurableMap<String> idsBySerial;
  private final Cell<Long> lastSerial;

  StagedUpdates(
      DurableMap<Progress> progress,
      DurableMap<byte[]> chunks,
      DurableMap<String> idsBySerial,
      Cell<Long> lastSerial) {
    this.progress = progress;
    this.chunks = chunks;
    this.idsBySerial = idsBySerial;
    this.lastSerial = lastSerial;
  }

  void add(String id, int index, MergedUpdates part) {
    Progress before = requireParts(id, index);
    int count = before.chunks;
    int bytes = before.chunkBytes;
    for (ByteString chunk : part.compactedStructs(Yjs.CHUNK_BYTES)) {
      chunks.put(id + "/" + Yjs.keyOf(count++), chunk.toByteArray());
      bytes += chunk.size();
    }
    if (bytes > MOST_BYTES || index >= MOST_PARTS) {
      throw new Rejected("an update has too many parts, or too large ones");
    }
    part.add(ByteString.copyFrom(before.outline));
    long serial = lastSerial.update(last -> last + 1);
    progress.put(id, new Progress(serial, index + 1, count, bytes, Yjs.outlineOf(part)));
    idsBySerial.remove(Yjs.keyOf(before.serial));
    idsBySerial.put(Yjs.keyOf(serial), id);
    String abandoned = idsBySerial.get(Yjs.keyOf(serial - MOST_PARTS_OF_OTHERS));
    if (abandoned != null) {
      var _ = take(abandoned, progress.get(abandoned).parts);
    }
  }

  /** Removes an update that has so many parts, and returns it. */
  Complete take(String id, int parts) {
    Progress found = requireParts(id, parts);
    SequencedMap<String, byte[]> own = chunks.withPrefix(id + "/").all();
    own.keySet().forEach(chunks::remove);
    progress.remove(id);
    idsBySerial.remove(Yjs.keyOf(found.serial));
    return new Complete(own.values(), ByteString.copyFrom(found.outline));
  }

  private Progress requireParts(String id, int parts) {
    if (!ID.matcher(id).matches()) {
      throw new Rejected("an update's id is 1 to 64 letters, digits, dashes or underscores");
    }
    Progress stored = progress.get(id);
    Progress found = stored == null ? NONE : stored;
    if (found.parts != parts) {
      throw new Rejected(Yjs.START_AGAIN, "a part of the update is missing");
    }
    return found;
  }
}
