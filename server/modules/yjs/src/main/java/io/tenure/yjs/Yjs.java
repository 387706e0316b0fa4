package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.runtime.alarms.AlarmTable;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One Yjs document, as an ordinary object that every host runs. Each update is stored, and is
 * emitted as an event, so nobody receives one before it is durable.
 *
 * <p>The document is a queue of chunks, followed by the recent updates. A compaction merges those
 * updates with the oldest few chunks, drops what was deleted, and puts the result at the end of the
 * queue. So every chunk is cleaned in its turn, and no turn handles the whole document. Only what
 * is stored here is merged: a client's own snapshot is never trusted, as it may lack others' edits.
 *
 * <p>Deletions gather in the outline. Once there are many, they are {@linkplain FiledDeletions
 * filed}. Those of a large update first wait in chunks, until a compaction reaches them.
 *
 * <p>An update that is too large for one turn is staged in parts, which nobody can read, and then
 * joins the document in one turn. So between turns the document holds only whole updates.
 */
public sealed class Yjs extends DurableObject permits EmbeddedYjs, SweptYjs {
  /**
   * A part of what a client lacks. It must not reach one without the others: see {@link
   * JoinedPages}.
   *
   * @param next the chunk from which to go on, or null if this is the last page
   * @param state the document's own state vector if this is the last page, and otherwise null
   * @param life tells this document from those that the room held before a deletion, and will hold
   *     after one.
   */
  @SuppressWarnings("ArrayRecordComponent") // It only ever becomes JSON, and is never compared.
  public record Page(byte[] update, Long next, byte[] state, Long life) {}

  record Tally(int updates, int updateBytes, long nextChunk) {}

  /** The document's state vector as of this event, or a lower one. */
  private record Clocks(long lastEvent, StateVector state) {}

  public static final String TYPE = "yjs";

  /** The names of a document's fields begin so within an object of another type. */
  public static final String EMBEDDED_FIELDS = "(yjs)";

  /** The code of a refusal that will not be repeated if the client connects again. */
  public static final String START_AGAIN = "start_again";

  /** The code of a refusal because the document that a call rests on has been deleted. */
  public static final String DELETED = "deleted";

  /** In Base64, so much still fits into a call's 1 MiB. */
  public static final int MAX_PART_BYTES = 750 << 10;

  /** The largest update that an edge takes from a client, if it has the memory. */
  public static final int MAX_MESSAGE_BYTES = 32 << 20;

  private static final String RESTS_ON_MISSING = "an update rests on another that the room lacks";

  /** Well within what one turn may write. The chunks of a larger update are not copied. */
  private static final int MOST_COPIED_BYTES = 8 << 20;

  /** Stands in the queue for a chunk that has stayed where it was staged. No update is empty. */
  private static final byte[] ELSEWHERE = {};

  private static final byte[] NOTHING = {0, 0};

  /** An upper estimate. Most chunks come to between a sixth and a third of it. */
  static final int CHUNK_BYTES = 256 << 10;

  private static final int CHUNKS_PER_TURN = 6;

  /** A larger document is read for a live deletion only after a hook has refused that. */
  private static final int MOST_CHUNKS_READ_AHEAD = 32;

  private static final int DELETIONS_PER_TURN = 45_000;
  private static final int BLOCKS_PER_PAGE = 128;
  private static final int MOST_UNFILED_DELETIONS = 4_096;
  private static final int MOST_UPDATES = 1_000;

  /** Well below what a compaction reads of the chunks, so that cleaning outpaces writing. */
  private static final int MOST_UPDATE_BYTES = 64 << 10;

  private final DurableMap<byte[]> chunks = map(fieldName("chunks"), byte[].class);
  private final DurableMap<String> stagedKeys = map(fieldName("chunks-elsewhere"), String.class);
  final DurableMap<byte[]> updates = map(fieldName("updates"), byte[].class);
  final Cell<Tally> tally = cell(fieldName("tally"), new Tally(0, 0, 0));

  final Cell<Erasure> erasure = cell(fieldName(Erasure.FIELD), Erasure.IDLE);

  /** The room's last event before this document's first. Events are numbered across deletions. */
  private final Cell<Long> beganAfter = cell(fieldName("began-after"), 0L);

  /** The {@link MergedUpdates#outline outline} of all chunks, with the latest deletions. */
  private final Cell<byte[]> outline = cell(fieldName("outline"), NOTHING.clone());

  private final FiledDeletions filed =
      new FiledDeletions(
          map(fieldName("deletions"), byte[].class),
          map(fieldName("deletions-index"), String.class));

  /** Most documents have none, and this spares them the reads. */
  private final Cell<Boolean> hasFiled = cell(fieldName("has-filed-deletions"), false);

  private final StagedUpdates staged =
      new StagedUpdates(
          map(fieldName("staged"), StagedUpdates.Progress.class),
          map(fieldName("staged-chunks"), byte[].class),
          map(fieldName("staged-order"), String.class),
          map(fieldName("staged-deletions"), Boolean.class),
          map(fieldName("staged-needs"), byte[].class),
          cell(fieldName("staged-parts"), 0L));

  /** Null until a room that was once deleted needs them. They change only with its life. */
  private DeletedAuthors deletedAuthors;

  private long lifeOfDeletedAuthors;

  /** What the last edit left, which may have been rolled back. No budget counts its memory. */
  private SoftReference<Clocks> clocks = new SoftReference<>(null);

  String fieldName(String name) {
    return name;
  }

  /** Whether what a client sends is refused if it rests on something missing. */
  boolean refusesGapsIn(Optional<Boolean> isEdit) {
    return isEdit.orElse(false);
  }

  /** Is asked before a call stores anything that the document lacks. If not, it stores nothing. */
  boolean admitsNews() {
    return true;
  }

  /** Whether these new deletions can be stored without counting as anybody's edit. */
  boolean areNoEdit(List<UpdateReader.Deletion> deletions) {
    return false;
  }

  /** Whether the caller's deletions are worth reading the whole document for. */
  boolean mayBeViewer() {
    return false;
  }

  /** Adds an update, or the {@linkplain Messages#notice notice} of a large one, to the events. */
  void announce(byte[] event) {
    emit(event);
  }

  /**
   * Takes an edit, and returns a warning if the document lacks something that it rests on. Until
   * then Yjs applies only its deletions. So a socket's edit is refused instead, and its next
   * handshake brings the rest, such as a letter from another tab. Other callers have no handshake,
   * and no order.
   */
  public Optional<String> edit(byte[] update) {
    return editAll(List.of(update));
  }

  /** It usually reads nothing of the document. */
  final Optional<String> take(byte[] update, boolean refusesGaps) {
    requireNothingDeletedIn(update, /* isWhole= */ true);
    if (!check(update) || !admitsNews()) {
      return Optional.empty();
    }
    ByteString bytes = ByteString.copyFrom(update);
    StateVector needs =
        refusesGaps
            ? new StateVector().addNeedsOf(bytes)
            : new StateVector().addNeedsOfStructsIn(bytes);
    StateVector state = takeClocks();
    state.advanceOver(bytes);
    if (!state.covers(needs)) {
      MergedUpdates known = outlineWith(updates.all().values());
      known.add(bytes);
      state = known.state();
    }
    if (refusesGaps) {
      requireAllOf(needs, state);
    }
    store(update);
    clocks = new SoftReference<>(new Clocks(lastEvent(), state));
    return state.covers(needs) ? Optional.empty() : Optional.of(RESTS_ON_MISSING);
  }

  private StateVector takeClocks() {
    Clocks last = clocks.get();
    clocks.clear();
    return last != null && last.lastEvent == lastEvent() ? last.state : new StateVector();
  }

  private static void requireAllOf(StateVector needs, StateVector state) {
    if (!state.covers(needs)) {
      throw new Rejected(START_AGAIN, RESTS_ON_MISSING);
    }
  }

  /** Takes several edits, in order, and returns the first warning. */
  public Optional<String> editAll(List<byte[]> batch) {
    return takeAll(batch, /* refusesGaps= */ callingSocket().isPresent());
  }

  private Optional<String> takeAll(List<byte[]> batch, boolean refusesGaps) {
    if (mayBeViewer() && takeIfNoEdit(batch)) {
      return Optional.empty();
    }
    List<String> warnings = batch.stream().flatMap(it -> take(it, refusesGaps).stream()).toList();
    return warnings.stream().findFirst();
  }

  /** No hook may see a viewer's tidying, since a refusal ends a kept instance. */
  private boolean takeIfNoEdit(List<byte[]> batch) {
    MergedUpdates sent = MergedUpdates.withoutContent();
    for (byte[] update : batch) {
      ByteString bytes = ByteString.copyFrom(update);
      if (unlessMalformed(() -> Messages.insertsAnything(bytes))) {
        return false;
      }
      requireNothingDeletedIn(update, /* isWhole= */ true);
      var _ = check(update);
      sent.add(bytes);
    }
    dropKnownDeletions(sent);
    if (sent.deletionCount() == 0) {
      return true;
    } else if (tally.get().nextChunk - oldestChunk() > MOST_CHUNKS_READ_AHEAD
        || !areNoEdit(sent.deletions())) {
      return false;
    }
    store(UpdateWriter.of(sent.deletions()).toByteArray());
    return true;
  }

  /**
   * As {@link #editAll} from a socket, unless the document that the edits rest on has been deleted.
   */
  public void editIn(long life, List<byte[]> batch) {
    requireLife(life);
    var _ = takeAll(batch, /* refusesGaps= */ true);
  }

  /** As {@link #restore}, unless the document that the client was shown has been deleted. */
  public void restoreIn(long life, byte[] update, Optional<Boolean> isEdit) {
    requireLife(life);
    restore(update, isEdit);
  }

  /** As {@link #commit}, unless the document that the update rests on has been deleted. */
  public void commitIn(long life, String id, int parts, Optional<Boolean> isEdit) {
    requireLife(life);
    commit(id, parts, isEdit);
  }

  /** As {@link #stage}, unless the document that the update rests on has been deleted. */
  public void stageIn(long life, String id, int index, byte[] part) {
    requireLife(life);
    stage(id, index, part);
  }

  /** Whether the update inserts anything that the document lacks. It refuses an earlier copy. */
  @ReadOnly
  public boolean lacks(byte[] update) {
    requireNothingDeletedIn(update, /* isWhole= */ true);
    MergedUpdates known = outlineWith(updates.all().values());
    return unlessMalformed(() -> known.lacksStructsOf(ByteString.copyFrom(update)));
  }

  /** Takes the next part of a large update, counting from 0. It has no effect until its commit. */
  public void stage(String id, int index, byte[] part) {
    requireNothingDeletedIn(part, /* isWhole= */ false);
    var _ = check(part);
    var merged = new MergedUpdates();
    merged.add(ByteString.copyFrom(part));
    dropKnownDeletions(merged);
    if (!isNews(merged.outline())) {
      // Only its number counts, so a client that may not edit can leave no content here.
      staged.add(id, index, new MergedUpdates(), MOST_UNFILED_DELETIONS);
      return;
    } else if (!admitsNews()) {
      return;
    }
    staged.add(id, index, merged, MOST_UNFILED_DELETIONS);
    staged.addNeeds(id, ByteString.copyFrom(part));
    // This may start a compaction, after which the document no longer counts as empty.
    keepLife();
    countWritten(0, part.length);
  }

  /**
   * Adds a staged update to the document. Its event says only where to read it.
   *
   * @param isEdit as for {@link #restore}
   */
  public void commit(String id, int parts, Optional<Boolean> isEdit) {
    StagedUpdates.Complete update = staged.find(id, parts);
    if (!update.hasDeletionsInChunks() && !isNews(update.outline())) {
      staged.drop(id);
      return;
    } else if (!admitsNews()) {
      return;
    }
    staged.end(id);
    storeMarkIfAmong(update::needs);
    MergedUpdates known = outlineWith(updates.all().values());
    known.add(update.outline());
    if (refusesGapsIn(isEdit)) {
      requireAllOf(update.needs(), known.state());
    }
    keepLife();
    Tally before = tally.get();
    long next = saveOutline(known, before.nextChunk);
    if (update.chunkBytes() <= MOST_COPIED_BYTES) {
      for (byte[] chunk : staged.chunksOf(id)) {
        chunks.put(keyOf(next++), chunk);
      }
      update.chunkKeys().forEach(staged::remove);
    } else {
      for (String stagedKey : update.chunkKeys()) {
        stagedKeys.put(keyOf(next), stagedKey);
        chunks.put(keyOf(next++), ELSEWHERE);
      }
    }
    tally.set(new Tally(before.updates, before.updateBytes, next));
    announce(Messages.notice(before.nextChunk));
    if (update.hasDeletionsInChunks() || Messages.deletesAnything(update.outline())) {
      wantErasure();
    }
  }

  /**
   * Takes what a client sends when it connects. That repeats all deletions, and is seldom news.
   *
   * @param isEdit whether it is refused, as an {@link #edit} is, if it rests on something missing.
   *     A handshake's answer is not: it holds all that its client has, even what that has put
   *     aside.
   */
  public void restore(byte[] update, Optional<Boolean> isEdit) {
    requireNothingDeletedIn(update, /* isWhole= */ true);
    var _ = check(update);
    MergedUpdates sent = MergedUpdates.withoutContent();
    sent.add(ByteString.copyFrom(update));
    dropKnownDeletions(sent);
    MergedUpdates known = outlineWith(updates.all().values());
    if (sent.deletionCount() > 0
        && !known.lacksStructsOf(sent.outline())
        && areNoEdit(sent.deletions())) {
      store(UpdateWriter.of(sent.deletions()).toByteArray());
    } else if (known.add(sent.outline()) && admitsNews()) {
      if (refusesGapsIn(isEdit)) {
        requireAllOf(new StateVector().addNeedsOf(ByteString.copyFrom(update)), known.state());
      }
      store(update);
    }
  }

  private boolean isNews(ByteString outlineOfUpdate) {
    return outlineWith(updates.all().values()).add(outlineOfUpdate);
  }

  /** Those that still wait in a chunk are not known to this, and so are stored once more. */
  private void dropKnownDeletions(MergedUpdates update) {
    List<UpdateReader.Deletion> deletions = update.takeDeletions();
    if (!deletions.isEmpty()) {
      MergedUpdates known = outlineWith(updates.all().values());
      addFiledNear(deletions, known);
      update.addAll(deletions.stream().filter(each -> known.addAll(List.of(each))).toList());
    }
  }

  private void addFiledNear(List<UpdateReader.Deletion> ranges, MergedUpdates merged) {
    if (hasFiled.get()) {
      filed.near(ranges).forEach(block -> merged.add(ByteString.copyFrom(block)));
    }
  }

  /**
   * What a client with this state vector lacks, from a chunk on. A compaction between two pages
   * hides nothing, because it moves structs and deletions only to later numbers.
   */
  @ReadOnly
  public Page since(byte[] state, long chunk) {
    requireNoDeletedAuthors(
        deleted -> StateVector.decode(ByteString.copyFrom(state), deleted::contains).clients(),
        mark -> !mark.isIn(state));
    if (chunk > tally.get().nextChunk) {
      throw new Rejected(DELETED, "the document was deleted while it was being read");
    }
    SequencedMap<String, byte[]> some = chunks.from(keyOf(chunk)).first(CHUNKS_PER_TURN);
    SequencedMap<String, byte[]> blocks =
        hasFiled.get() ? filed.from(chunk, BLOCKS_PER_PAGE) : new TreeMap<>();
    long next = Math.min(endOf(some, CHUNKS_PER_TURN), endOf(blocks, BLOCKS_PER_PAGE));
    var rows = new TreeMap<>(some);
    rows.putAll(blocks);
    MergedUpdates page = merge(rows.headMap(keyOf(next)));
    if (next < tally.get().nextChunk) {
      return new Page(missing(page, state), next, null, life());
    }
    Collection<byte[]> recent = updates.all().values();
    addLatest(recent, page);
    return new Page(
        missing(page, state), null, outlineWith(recent).state().encode().toByteArray(), life());
  }

  /** The number up to which these are all the rows, if so many were asked for. */
  private long endOf(SequencedMap<String, byte[]> rows, int wanted) {
    return rows.size() < wanted
        ? tally.get().nextChunk
        : HexFormat.fromHexDigitsToLong(rows.lastEntry().getKey()) + 1;
  }

  private static byte[] missing(MergedUpdates merged, byte[] state) {
    StateVector theirs =
        unlessMalformed(() -> StateVector.decode(ByteString.copyFrom(state), merged::knows));
    return merged.since(theirs).toByteArray();
  }

  /** The {@link Page#life} of the document. */
  @ReadOnly
  public long life() {
    return isEmpty()
        ? lastEvent()
        : restoreMark().map(RestoreMark::event).orElseGet(beganAfter::get);
  }

  final Optional<RestoreMark> restoreMark() {
    return !YjsType.STATE.isBound() || isEmpty()
        ? Optional.empty()
        : RestoreMark.in(YjsType.STATE.get(), beganAfter.get());
  }

  private void requireLife(long expected) {
    // It can only go down if a host of an older version began the document, and then is unknown.
    if (life() > expected) {
      throw new Rejected(DELETED, "the document was deleted while it was being edited");
    }
  }

  private void requireNothingDeletedIn(byte[] update, boolean isWhole) {
    requireNoDeletedAuthors(
        deleted -> {
          Set<Long> found = new HashSet<>();
          var _ =
              UpdateReader.readStructs(
                  ByteString.copyFrom(update),
                  struct -> {
                    if (deleted.contains(struct.id().client())) {
                      found.add(struct.id().client());
                    }
                  });
          return found;
        },
        mark ->
            hasLostStructsIn(update)
                || (isWhole
                    && mark.isMissingFromCopy(
                        ByteString.copyFrom(update),
                        deletedAuthors,
                        outlineWith(updates.all().values()).state())));
  }

  /** Whether it has more of an earlier author than the document that has been set back. */
  private boolean hasLostStructsIn(byte[] update) {
    StateVector own = outlineWith(updates.all().values()).state();
    return UpdateReader.hasStruct(
        ByteString.copyFrom(update),
        struct ->
            deletedAuthors.contains(struct.id().client())
                && struct.end() > own.clockOf(struct.id().client()));
  }

  /**
   * Refuses a client whose copy is of a document that this room held before a deletion. The search
   * finds the deleted authors in what that client has sent. A document that has been set back has
   * those too, and then the other test decides.
   */
  private void requireNoDeletedAuthors(
      Function<DeletedAuthors, Set<Long>> search, Predicate<RestoreMark> isOfEarlierCopy) {
    long life = life();
    if (life == 0) {
      return;
    }
    if (life != lifeOfDeletedAuthors) {
      deletedAuthors = new DeletedAuthors(YjsType.STATE.get());
      lifeOfDeletedAuthors = life;
    }
    Set<Long> found = unlessMalformed(() -> search.apply(deletedAuthors));
    if (!found.isEmpty()
        && unlessMalformed(() -> restoreMark().filter(isOfEarlierCopy).isPresent())) {
      throw new Rejected(
          DELETED, "this is a copy of a document that has since been set back; use a new Y.Doc");
    }
    // An older host may have let them back in, and then every editor of the room has their content.
    if (!found.isEmpty()
        && !found.stream().allMatch(outlineWith(updates.all().values())::hasStructsOf)) {
      throw new Rejected(DELETED, "this is a copy of a document that was deleted; use a new Y.Doc");
    }
  }

  /** Comes before anything is added to the document. */
  private void keepLife() {
    clocks.clear();
    if (isEmpty()) {
      beganAfter.set(lastEvent());
    }
  }

  private boolean isEmpty() {
    Tally now = tally.get();
    return now.updates == 0 && now.nextChunk == 0 && Arrays.equals(outline.get(), NOTHING);
  }

  private void store(byte[] update) {
    keepLife();
    storeMarkIfAmong(() -> new StateVector().addNeedsOf(ByteString.copyFrom(update)));
    updates.put(keyOf(tally.get().updates), update);
    countWritten(1, update.length);
    announce(update);
    if (Messages.deletesAnything(ByteString.copyFrom(update))) {
      wantErasure();
    }
  }

  /** See {@link SweptYjs}. The alarm rings at once, since only its turn has the host's clock. */
  private void wantErasure() {
    Erasure before = erasure.get();
    if (!before.isWanted()) {
      erasure.set(Erasure.inPassUpTo(before.endChunk(), /* isWantedAgain= */ true));
    }
    if (YjsType.STATE.isBound()) {
      AlarmTable alarms = AlarmTable.readFrom(YjsType.STATE.get());
      if (!before.isWanted() || alarms.find(AlarmTable.SWEEP).isEmpty()) {
        alarms.ensureSweepBy(0, YjsType.STATE.get());
      }
    }
  }

  final void compactNow() {
    tally.set(compact(tally.get().nextChunk));
  }

  /** The next number if there is no chunk. */
  final long oldestChunk() {
    SequencedMap<String, byte[]> first = chunks.first(1);
    return first.isEmpty()
        ? tally.get().nextChunk
        : HexFormat.fromHexDigitsToLong(first.firstEntry().getKey());
  }

  /** What rests on the mark must find it after the next restore too, or in a copy of the room. */
  private void storeMarkIfAmong(Supplier<StateVector> needs) {
    Optional<RestoreMark> mark = restoreMark().filter(it -> needs.get().clockOf(it.author()) > 0);
    if (mark.isPresent()) {
      byte[] update = mark.get().update().toByteArray();
      updates.put(keyOf(tally.get().updates), update);
      countWritten(1, update.length);
    }
  }

  private void countWritten(int count, int bytes) {
    Tally before = tally.get();
    var after = new Tally(before.updates + count, before.updateBytes + bytes, before.nextChunk);
    boolean isDue = after.updates >= MOST_UPDATES || after.updateBytes >= MOST_UPDATE_BYTES;
    tally.set(isDue ? compact(after.nextChunk) : after);
  }

  private Tally compact(long firstNewChunk) {
    SequencedMap<String, byte[]> recent = updates.all();
    MergedUpdates merged = takeOldestChunks();
    if (merged.deletionCount() > 0) {
      // What these delete may be in chunks that a pass has cleaned already.
      wantErasure();
    }
    addLatest(recent.values(), merged);
    MergedUpdates known = outlineWith(List.of());
    known.addOutlineOf(merged);
    addFiledNear(merged.idsOfStructs(), merged);
    recent.keySet().forEach(updates::remove);
    long next = saveOutline(known, firstNewChunk);
    for (ByteString chunk : merged.compactedStructs(CHUNK_BYTES)) {
      chunks.put(keyOf(next++), chunk.toByteArray());
    }
    return new Tally(0, 0, next);
  }

  /** Takes the next unused number of a chunk, and returns it again. Filing uses some. */
  private long saveOutline(MergedUpdates known, long firstNumber) {
    long next = firstNumber;
    if (known.deletionCount() > MOST_UNFILED_DELETIONS) {
      next = filed.add(known.takeDeletions(), firstNumber);
      hasFiled.set(true);
    }
    outline.set(outlineOf(known));
    return next;
  }

  /**
   * A chunk of deletions is far more work than its size suggests, so a turn takes fewer of those.
   */
  private MergedUpdates takeOldestChunks() {
    var merged = new MergedUpdates();
    for (Map.Entry<String, byte[]> chunk : chunks.first(CHUNKS_PER_TURN).entrySet()) {
      if (merged.deletionCount() > DELETIONS_PER_TURN) {
        break;
      }
      merged.add(ByteString.copyFrom(contentOf(chunk.getKey(), chunk.getValue())));
      removeChunk(chunk.getKey(), chunk.getValue());
    }
    return merged;
  }

  private void removeChunk(String key, byte[] stored) {
    chunks.remove(key);
    if (stored.length == 0) {
      staged.remove(stagedKeys.get(key));
      stagedKeys.remove(key);
    }
  }

  private byte[] contentOf(String key, byte[] stored) {
    return stored.length == 0 ? staged.chunk(stagedKeys.get(key)) : stored;
  }

  private MergedUpdates merge(Map<String, byte[]> someChunks) {
    var merged = new MergedUpdates();
    someChunks.forEach((key, stored) -> merged.add(ByteString.copyFrom(contentOf(key, stored))));
    return merged;
  }

  /** Adds all that is in no chunk and no block. */
  private void addLatest(Collection<byte[]> recent, MergedUpdates merged) {
    merged.addDeletionsOf(ByteString.copyFrom(outline.get()));
    restoreMark().ifPresent(mark -> merged.add(mark.update()));
    recent.forEach(update -> merged.add(ByteString.copyFrom(update)));
  }

  private MergedUpdates outlineWith(Collection<byte[]> recent) {
    MergedUpdates merged = MergedUpdates.withoutContent();
    merged.add(ByteString.copyFrom(outline.get()));
    restoreMark().ifPresent(mark -> merged.add(mark.update()));
    recent.forEach(update -> merged.add(ByteString.copyFrom(update)));
    return merged;
  }

  static byte[] outlineOf(MergedUpdates merged) {
    ByteString encoded = merged.outline();
    if (encoded.size() > MAX_PART_BYTES) {
      throw new Rejected("the document has too many authors, or separate deletions");
    }
    return encoded.toByteArray();
  }

  static String keyOf(long number) {
    return HexFormat.of().toHexDigits(number);
  }

  /** Refuses a malformed update, and returns whether it inserts or deletes anything. */
  private static boolean check(byte[] update) {
    return unlessMalformed(() -> MergedUpdates.check(ByteString.copyFrom(update)));
  }

  static <T> T unlessMalformed(Supplier<T> parsing) {
    try {
      return parsing.get();
    } catch (MalformedException e) {
      throw new Rejected(e.getMessage());
    }
  }
}
