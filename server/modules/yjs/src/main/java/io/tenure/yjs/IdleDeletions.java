package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.yjs.DocumentLayout.Chain;
import io.tenure.yjs.DocumentLayout.Piece;
import io.tenure.yjs.UpdateReader.Deletion;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells an edit from the deletions that every Yjs client makes by itself, and that change nothing.
 * Those are of a map's value that has lost to another, of what was put into a type that another has
 * deleted, and of spare format marks.
 */
final class IdleDeletions {
  private static final String NO_FORMAT = "null";

  private final DocumentLayout layout = new DocumentLayout();
  private final Map<Long, ClockRanges> deleted = new HashMap<>();
  private final Set<Piece> goneMarks = new HashSet<>();

  /** The update is the whole document. */
  private IdleDeletions(ByteString document) {
    UpdateReader.read(
        new Decoder(document, /* checksJson= */ false),
        (struct, _) -> layout.add(struct),
        range -> deletedOf(range.client()).add(range.start(), range.end()));
  }

  /** Whether the document is sure to read the same with these deletions as without. */
  static boolean changeNothing(List<Deletion> deletions, ByteString document) {
    try {
      return new IdleDeletions(document).areIdle(deletions);
    } catch (DocumentLayout.Unknown _) {
      return false;
    }
  }

  private boolean areIdle(List<Deletion> deletions) throws DocumentLayout.Unknown {
    layout.placeAll();
    Set<Chain> texts = new HashSet<>();
    for (Deletion range : deletions) {
      for (Piece piece : layout.piecesIn(range)) {
        if (!shows(piece, Math.max(range.start(), piece.start), Math.min(range.end(), piece.end))) {
          continue;
        } else if (!isMark(piece) || piece.chain.isKeyOfMap) {
          return false;
        }
        goneMarks.add(piece);
        texts.add(piece.chain);
      }
    }
    for (Chain text : texts) {
      if (!keepsItsFormats(text)) {
        return false;
      }
    }
    return true;
  }

  /** Whether any of the piece between these clocks is part of the document's content. */
  private boolean shows(Piece piece, long from, long to) throws DocumentLayout.Unknown {
    boolean shows = showsInItsType(piece, from, to);
    for (Piece inner = piece; shows && inner.chain.owner != null; inner = inner.chain.owner) {
      layout.step();
      Piece owner = inner.chain.owner;
      shows = showsInItsType(owner, owner.start, owner.end);
    }
    return shows;
  }

  private boolean showsInItsType(Piece piece, long from, long to) {
    if (piece.chain == null || piece.struct.content() instanceof Content.Absent) {
      return false;
    } else if (piece.chain.isKeyOfMap) {
      return piece.next == null && to == piece.end && !deletedOf(piece.client()).contains(to - 1);
    }
    ClockRanges gone = deletedOf(piece.client());
    return !gone.contains(from) || gone.nextChangeAfter(from) < to;
  }

  private boolean keepsItsFormats(Chain text) throws DocumentLayout.Unknown {
    Map<String, String> before = new HashMap<>();
    Map<String, String> after = new HashMap<>();
    Set<String> differing = new HashSet<>();
    for (Piece piece = text.first; piece != null; piece = piece.next) {
      layout.step();
      boolean shows = showsInItsType(piece, piece.start, piece.end);
      if (shows && isMark(piece)) {
        var mark = new Decoder(((Content.Single) piece.struct.content()).encoded());
        String key = mark.string();
        before.put(key, mark.string());
        if (!goneMarks.contains(piece)) {
          after.put(key, before.get(key));
        }
        boolean isSame = before.get(key).equals(after.getOrDefault(key, NO_FORMAT));
        var _ = isSame ? differing.remove(key) : differing.add(key);
      } else if (shows && !differing.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private static boolean isMark(Piece piece) {
    return piece.struct.content().kind() == Content.FORMAT;
  }

  private ClockRanges deletedOf(long client) {
    return deleted.computeIfAbsent(client, _ -> new ClockRanges());
  }
}
