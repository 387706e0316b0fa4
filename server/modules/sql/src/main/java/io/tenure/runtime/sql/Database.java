package io.tenure.runtime.sql;

import static io.tenure.runtime.sql.PageDiff.PAGE_BYTES;

import com.google.protobuf.ByteString;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Violation;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.runtime.scheduling.TurnThread;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.BitSet;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An object's database as one run of a turn sees it. The pages that SQLite writes stay here until
 * {@link #save} turns them into rows, so a page that changes many times is stored once.
 */
final class Database {
  /** Stands for contents that are not stored, and so equals no other stamp. */
  static final long NO_STAMP = 0;

  /** Without its {@link DeletedWords}. */
  static final int HEAD_BYTES = Long.BYTES + Integer.BYTES + 1;

  private static final int MOST_UNSAVED_PAGES = 8192;
  private static final int PAGES_PER_STAGE = 512;

  /** Without these two, a migration that inserts without end would fill its stores' disks. */
  private static final long MOST_GROWTH = 10;

  private static final int FURTHER_GROWTH_PAGES = 1 << 14;

  /** Counting on from a random start is cheap, and as unlikely to repeat as a random number. */
  private static final AtomicLong LAST_STAMP = new AtomicLong(new SecureRandom().nextLong() | 1);

  /** See {@link #limitReads}. */
  static final class TooManyReads extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final TurnState state;
  private final InstantSource clock;
  private final PageRows rows;
  private final TreeMap<Integer, byte[]> unsaved = new TreeMap<>();
  private final Schema storedSchema;
  private final int storedPages;
  private Schema schema;
  private int pages;
  private long stamp;
  private Erasure erasure = Erasure.DONE;

  /** Mostly null. */
  private DeletedWords words;

  private boolean mayNeedAlarm;

  /** Both are set for a migration that may stage its pages. See {@link PageRows}. */
  private ByteString attempt;

  private int attemptedVersion;
  private boolean hasStaged;
  private final BitSet staged = new BitSet(0);
  private boolean hasErasedOverflow;
  private int readPages;
  private int mostReadPages = Integer.MAX_VALUE;

  /** Null until the first page has been read or written. */
  private byte[] header;

  Database(TurnState state, InstantSource clock) {
    this.state = state;
    this.clock = clock;
    this.rows = new PageRows(state);
    ByteString head = state.get(SqlKeys.HEAD);
    if (head != null) {
      ByteBuffer numbers = head.asReadOnlyByteBuffer();
      stamp = numbers.getLong();
      pages = numbers.getInt();
      erasure = numbers.hasRemaining() ? Erasure.BY_CODE.get(numbers.get()) : Erasure.UNKNOWN;
      words = DeletedWords.readFrom(numbers);
    }
    storedPages = pages;
    storedSchema = head == null ? Schema.NONE : Schema.decode(state.get(SqlKeys.SCHEMA));
    schema = storedSchema;
  }

  boolean isStored() {
    return storedPages > 0;
  }

  int pages() {
    return pages;
  }

  long stamp() {
    return unsaved.isEmpty() ? stamp : NO_STAMP;
  }

  Schema schema() {
    return schema;
  }

  void setSchema(Schema schema) {
    this.schema = schema;
  }

  /** Null unless it has FTS5 tables, and this release has last written to it. */
  DeletedWords words() {
    return words;
  }

  /** The next change stores that, and sets the sweep's alarm if it needs one. */
  void setWords(DeletedWords next) {
    mayNeedAlarm |= !next.equals(words);
    words = next;
  }

  /** A transaction has been committed in a database that has FTS5 tables. */
  void noteWriteBesideIndexes(boolean mayHaveDeleted, boolean isMigration) {
    DeletedWords known = words != null ? words : DeletedWords.NONE;
    // A new database's migrations have only the code's own data.
    boolean mayHaveWords =
        isStored() ? mayHaveDeleted || words == null : mayHaveDeleted && !isMigration;
    // A host of an earlier release may have used the alarm up.
    mayNeedAlarm |= mayHaveWords;
    setWords(mayHaveWords ? known.afterDeletion(clock.millis(), pages) : known);
  }

  boolean hasWritten(int page) {
    return unsaved.containsKey(page);
  }

  /** Pages count from 1. The caller may not change the result, nor keep it past the next call. */
  byte[] read(int page) {
    byte[] written = unsaved.isEmpty() ? null : unsaved.get(page);
    if (written != null) {
      return written;
    } else if (++readPages > mostReadPages) {
      throw new TooManyReads();
    }
    byte[] stored =
        page <= storedPages || hasStaged ? rows.read(page, schema) : new byte[PAGE_BYTES];
    noteHeader(page, stored);
    return stored;
  }

  /** How often a stored page has been read. */
  int readPages() {
    return readPages;
  }

  /** Beyond this count, a read throws. Nothing else can end a statement that runs in a module. */
  void limitReads(int count) {
    mostReadPages = count;
  }

  /** The start of the first page, which every save needs. */
  byte[] header() {
    if (header == null) {
      noteHeader(1, read(1));
    }
    return header;
  }

  private void noteHeader(int page, byte[] content) {
    if (page == 1) {
      header = Arrays.copyOf(content, UnusedBytes.FILE_HEADER_BYTES);
    }
  }

  void write(int page, byte[] content) {
    noteHeader(page, content);
    if (unsaved.put(page, content) == null && attempt == null) {
      TurnThread.noteOutput(PAGE_BYTES);
      state.takeRoomAside((long) unsaved.size() * PAGE_BYTES);
    }
    pages = Math.max(pages, page);
    if (attempt != null && unsaved.size() >= PAGES_PER_STAGE) {
      stage();
    } else if (unsaved.size() > MOST_UNSAVED_PAGES) {
      throw new Violation(
          "a turn may change at most " + MOST_UNSAVED_PAGES + " pages of its database");
    }
  }

  /** Without a vacuum, SQLite gives back only pages that it has added in the same transaction. */
  void truncate(int newPages) {
    pages = Math.max(newPages, storedPages);
    unsaved.tailMap(pages, false).clear();
  }

  void allowStaging(int version) {
    attempt = SqlKeys.bytesOf(newStamp());
    attemptedVersion = version;
  }

  private void stage() {
    if (pages > MOST_GROWTH * storedPages + FURTHER_GROWTH_PAGES) {
      throw new Violation(
          "a migration may grow a database to %d times its size, and by %d MiB more"
              .formatted(MOST_GROWTH, (FURTHER_GROWTH_PAGES * PAGE_BYTES) >> 20));
    }
    boolean isFirst = !hasStaged;
    hasStaged = true;
    schema = isFirst ? schema.withAttempt(attempt) : schema;
    var batch = new BitSet();
    unsaved.keySet().forEach(batch::set);
    AlarmTable alarms = AlarmTable.readFrom(state);
    state.saveAhead(
        early -> {
          if (isFirst) {
            clearBeyondStoredEnd(early);
          }
          unsaved.forEach(
              (page, content) ->
                  early.put(
                      SqlKeys.stagedRow(page, attemptedVersion),
                      attempt.concat(rows.baseOf(content))));
          // Whether or not the migration finishes, these pages are then stored twice.
          PagesToSweep.add(batch, newStamp(), early);
          PagesToSweep.setAlarm(alarms, clock, early);
        });
    staged.or(batch);
    unsaved.clear();
  }

  void throwUnlessStillWanted() {
    state.saveAhead(_ -> {});
  }

  /** Frees most of the space that a failed migration has taken. */
  void dropStagedPages() {
    if (hasStaged) {
      state.saveAhead(this::clearBeyondStoredEnd);
    }
  }

  private void clearBeyondStoredEnd(TurnState early) {
    early.clear(SqlKeys.row(storedPages + 1, 0), SqlKeys.PAGES_END);
  }

  /** Writes the changes into the turn's state. SQLite must have committed them. */
  void save() {
    if (pages == 0 || (unsaved.isEmpty() && schema.equals(storedSchema))) {
      return;
    }
    if (hasStaged) {
      // An ordinary base would be hidden by a row that was staged for the same page.
      stage();
    }
    FreePages free =
        FreePages.inWrittenTrunks(
            page -> page == 1 ? header() : read(page), this::hasWrittenOrStaged);
    unsaved.keySet().removeIf(free.leaves()::get);
    BitSet freed = newAmong(free);
    for (FreePages.Run run : FreePages.longRunsAmong(freed)) {
      freed.clear(run.first(), run.end());
      state.clear(SqlKeys.row(run.first(), 0), SqlKeys.row(run.end(), 0));
    }
    var unused = new UnusedBytes(this, unsaved::get, free);
    unsaved.keySet().forEach(unused::findOverflowEndsOf);
    hasErasedOverflow = !unused.overflowPages().isEmpty();
    boolean hasChanged = pages != storedPages;
    for (var written : unsaved.entrySet()) {
      int page = written.getKey();
      if (page > storedPages) {
        rows.add(page, written.getValue(), unused.of(page));
      } else {
        hasChanged |= rows.change(page, written.getValue(), unused.of(page), schema);
      }
    }
    unsaved.clear();
    if (!schema.equals(storedSchema)) {
      state.put(SqlKeys.SCHEMA, schema.encode());
      hasChanged = true;
    }
    BitSet unerased = rows.finishChanges(freed, PagesToSweep.mostBytesFor(pages));
    if (hasChanged) {
      leaveToSweep(unerased, unused);
      if (mayNeedAlarm) {
        setAlarmForWords();
      }
      saveHead();
    }
  }

  void setAlarmForWords() {
    if (words != null && words.needsSweep()) {
      long room = state.roomToWrite();
      AlarmTable.readFrom(state).ensureSweepBy(words.sweepMillis(clock.millis()), state);
      state.noteErasing(room - state.roomToWrite());
    }
  }

  private void leaveToSweep(BitSet unerased, UnusedBytes unused) {
    if (erasure == Erasure.UNKNOWN) {
      unerased.set(1, storedPages + 1);
    } else if (erasure == Erasure.DONE && unerased.isEmpty() && !hasStaged) {
      return;
    }
    erasure = Erasure.UNDER_WAY;
    // Only a row's cell tells where its overflow pages end, and this turn may have moved that.
    unerased.or(unused.pagesWithOverflowEnds());
    if (!unerased.isEmpty()) {
      long room = state.roomToWrite();
      PagesToSweep.add(unerased, newStamp(), state);
      PagesToSweep.setAlarm(AlarmTable.readFrom(state), clock, state);
      state.noteErasing(room - state.roomToWrite());
    }
  }

  /** The new stamp keeps connections from writing back the bytes that have been erased. */
  void saveSweep(boolean isFinished) {
    if (isStored()) {
      erasure = isFinished && erasure == Erasure.UNDER_WAY ? Erasure.DONE : erasure;
      saveHead();
    }
  }

  private void saveHead() {
    stamp = newStamp();
    state.put(SqlKeys.HEAD, headOf(stamp, pages, erasure, words));
  }

  /** The words may be null. */
  static ByteString headOf(long stamp, int pages, Erasure erasure, DeletedWords words) {
    ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES + DeletedWords.BYTES);
    head.putLong(stamp).putInt(pages).put((byte) Erasure.BY_CODE.indexOf(erasure));
    if (words != null) {
      words.writeTo(head);
    }
    return ByteString.copyFrom(head.flip());
  }

  private boolean hasWrittenOrStaged(int page) {
    return hasWritten(page) || staged.get(page);
  }

  /** The leaves that were in use before this turn. */
  private BitSet newAmong(FreePages free) {
    var leaves = (BitSet) free.leaves().clone();
    if (!hasStaged) {
      leaves.clear(storedPages + 1, Integer.MAX_VALUE);
    }
    if (!leaves.isEmpty()) {
      leaves.andNot(
          FreePages.inWrittenTrunks(page -> rows.read(page, storedSchema), this::hasWrittenOrStaged)
              .leaves());
    }
    return leaves;
  }

  /**
   * If so, the connection must forget its copies of the pages. It could write such a page again
   * without the cell that tells where its unused bytes begin.
   */
  boolean hasErasedOverflow() {
    return hasErasedOverflow;
  }

  private static long newStamp() {
    return LAST_STAMP.addAndGet(2);
  }
}
