package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.util.HexFormat;
import java.util.function.Supplier;

/**
 * One Yjs document, as an ordinary object that every host runs. Each update is stored, and is
 * emitted as an event, so nobody receives one before it is durable.
 *
 * <p>Now and then the object merges its updates into a snapshot. It never takes a client's word for
 * what the document holds: a client's copy may lack other people's edits.
 */
public final class Yjs extends DurableObject {
  /**
   * A page, the state with which to ask for the next (null after the last), and the object's own.
   */
  @SuppressWarnings("ArrayRecordComponent") // It only ever becomes JSON, and is never compared.
  public record Page(byte[] update, byte[] next, byte[] state) {}

  private record Size(int snapshotBytes, int updates, int updateBytes) {}

  public static final String TYPE = "yjs";

  /** The same as the largest frame, so that one client can always restore a whole document. */
  private static final int MAX_DOCUMENT_BYTES = 4 << 20;

  static final int PAGE_BYTES = 512 << 10;

  private static final int CHUNK_BYTES = 256 << 10;
  private static final int MOST_UPDATES = 1_000;

  private final DurableMap<byte[]> snapshot = map("snapshot", byte[].class);
  private final DurableMap<byte[]> updates = map("updates", byte[].class);
  private final Cell<Size> size = cell("size", new Size(0, 0, 0));

  /** Takes an edit. It usually reads nothing of the document. */
  public void edit(byte[] update) {
    if (unlessMalformed(() -> new MergedUpdates().add(ByteString.copyFrom(update)))) {
      store(update);
    }
  }

  /** Takes what a client sends when it connects. That repeats all deletions, and is seldom news. */
  public void restore(byte[] update) {
    MergedUpdates document = load();
    if (unlessMalformed(() -> document.add(ByteString.copyFrom(update)))) {
      store(update);
    }
  }

  /** The next of what a client with this state vector lacks. */
  @ReadOnly
  public Page since(byte[] state) {
    StateVector theirs = unlessMalformed(() -> StateVector.decode(ByteString.copyFrom(state)));
    MergedUpdates document = load();
    MergedUpdates.Page page = document.nextPage(theirs, PAGE_BYTES);
    return new Page(
        page.update().toByteArray(),
        page.isLast() ? null : theirs.encode().toByteArray(),
        document.state().encode().toByteArray());
  }

  private void store(byte[] update) {
    Size before = size.get();
    var after =
        new Size(before.snapshotBytes, before.updates + 1, before.updateBytes + update.length);
    updates.put(keyOf(before.updates), update);
    size.set(after);
    if (after.updates >= MOST_UPDATES
        || after.updateBytes > Math.max(CHUNK_BYTES, after.snapshotBytes)
        || after.snapshotBytes + after.updateBytes > MAX_DOCUMENT_BYTES) {
      compact(after);
    }
    emit(update);
  }

  private void compact(Size before) {
    ByteString merged = load().compacted();
    if (merged.size() > MAX_DOCUMENT_BYTES) {
      throw new Rejected("the document would be larger than 4 MiB");
    }
    for (int index = 0; index < before.updates; index++) {
      updates.remove(keyOf(index));
    }
    for (int start = 0;
        start < Math.max(before.snapshotBytes, merged.size());
        start += CHUNK_BYTES) {
      if (start < merged.size()) {
        int end = Math.min(merged.size(), start + CHUNK_BYTES);
        snapshot.put(keyOf(start), merged.substring(start, end).toByteArray());
      } else {
        snapshot.remove(keyOf(start));
      }
    }
    size.set(new Size(merged.size(), 0, 0));
  }

  private MergedUpdates load() {
    var whole = new Encoder();
    snapshot.all().values().forEach(chunk -> whole.raw(ByteString.copyFrom(chunk)));
    // Both are read before either is parsed, because a read may start the turn again.
    var later = updates.all().values();
    var document = new MergedUpdates();
    if (!whole.finish().isEmpty()) {
      document.add(whole.finish());
    }
    later.forEach(update -> document.add(ByteString.copyFrom(update)));
    return document;
  }

  private static String keyOf(int number) {
    return HexFormat.of().toHexDigits(number);
  }

  private static <T> T unlessMalformed(Supplier<T> parsing) {
    try {
      return parsing.get();
    } catch (MalformedException e) {
      throw new Rejected(e.getMessage());
    }
  }
}
