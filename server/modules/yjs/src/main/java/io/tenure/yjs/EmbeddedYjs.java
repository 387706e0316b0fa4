package io.tenure.yjs;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.api.Cell;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.runtime.RoomDocument.Changes;
import io.tenure.runtime.RoomDocument.Position;
import io.tenure.wire.Hashes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;

/**
 * The document within an application's room. Its fields have names of their own, and the room's
 * code can read and edit it. See {@link EmbeddedDocument}.
 */
final class EmbeddedYjs extends Yjs {
  static final String FIELD_PREFIX = EMBEDDED_FIELDS;

  private static final byte[] EMPTY_STATE = {0};

  private static final int MOST_KNOWN_EDITORS = 1_000;

  private record Author(long client, long generation) {}

  private final Cell<Author> author = cell(fieldName("author"), Author.class);

  /** Sockets whose news have reached the document. A hook's refusal of those ends this instance. */
  private final SequencedSet<String> editors = new LinkedHashSet<>();

  @Override
  String fieldName(String name) {
    return FIELD_PREFIX + name;
  }

  /** What waited in the document would show later, without {@code onEdit} having judged it. */
  @Override
  boolean refusesGapsIn(Optional<Boolean> isEdit) {
    return true;
  }

  @Override
  boolean admitsNews() {
    EmbeddedDocument running = EmbeddedDocument.RUNNING.get();
    boolean admits = running.admitsNews();
    if (admits && running.hasEditHook) {
      callingSocket().ifPresent(editors::addLast);
      if (editors.size() > MOST_KNOWN_EDITORS) {
        editors.removeFirst();
      }
    }
    return admits;
  }

  @Override
  boolean mayBeViewer() {
    return EmbeddedDocument.RUNNING.get().hasEditHook
        && callingSocket().filter(socket -> !editors.contains(socket)).isPresent();
  }

  /** A hook may refuse all edits of a viewer, whose client makes some deletions by itself. */
  @Override
  boolean areNoEdit(List<UpdateReader.Deletion> deletions) {
    return EmbeddedDocument.RUNNING.get().hasEditHook
        && IdleDeletions.changeNothing(deletions, fromChunk(0));
  }

  @Override
  void announce(byte[] event) {
    super.announce(event);
    EmbeddedDocument.RUNNING.get().announced(event);
  }

  @ReadOnly
  public void readForRoom() {
    EmbeddedDocument.RUNNING.get().workOn(this);
  }

  public void writeForRoom() {
    EmbeddedDocument.RUNNING.get().workOn(this);
  }

  Position position() {
    Tally now = tally.get();
    return new Position(lastEvent(), now.updates(), now.nextChunk());
  }

  Changes changesSince(Position reached) {
    Position now = position();
    // Every compaction and every large update adds a chunk. All else is among the recent updates.
    if (reached == null || reached.nextChunk() != now.nextChunk()) {
      return new Changes(List.of(fromChunk(reached == null ? 0 : reached.nextChunk())), now);
    }
    var recent = updates.from(keyOf(reached.recentUpdates())).all().values();
    return new Changes(recent.stream().map(UnsafeByteOperations::unsafeWrap).toList(), now);
  }

  /** One update with all that is in no earlier chunk. */
  ByteString fromChunk(long first) {
    Page page = since(EMPTY_STATE, first);
    if (page.next() == null) {
      return UnsafeByteOperations.unsafeWrap(page.update());
    }
    var joined = new JoinedPages();
    for (; page.next() != null; page = since(EMPTY_STATE, page.next())) {
      joined.add(UnsafeByteOperations.unsafeWrap(page.update()));
    }
    return joined.finish(UnsafeByteOperations.unsafeWrap(page.update()));
  }

  /** Does in one turn what an edge does for an editor in several. */
  Position apply(ByteString update) {
    if (!unlessMalformed(() -> UpdateSplitter.isNeededFor(update))) {
      var _ = take(update.toByteArray(), /* refusesGaps= */ true);
      return position();
    }
    UpdateSplitter parts = unlessMalformed(() -> new UpdateSplitter(update));
    String id = "own-after-" + lastEvent();
    int count = 0;
    while (parts.hasNext()) {
      ByteString part = unlessMalformed(parts::next);
      if (part.size() > MAX_PART_BYTES || parts.lacksAValue()) {
        throw new Rejected("one value in a Yjs document is at most 750 KiB");
      }
      stage(id, count++, part.toByteArray());
    }
    commit(id, count, /* isEdit= */ Optional.of(true));
    return position();
  }

  OptionalLong ownAuthor(long generation) {
    Author known = author.get();
    return known != null && known.generation == historyOf(generation)
        ? OptionalLong.of(known.client)
        : OptionalLong.empty();
  }

  Void setOwnAuthor(long client, long generation) {
    author.set(new Author(client, historyOf(generation)));
    return null;
  }

  /** A room that has been set back must not use the clocks of its lost edits again. */
  private long historyOf(long generation) {
    return generation ^ restoreMark().map(mark -> Hashes.mix(mark.event())).orElse(0L);
  }
}
