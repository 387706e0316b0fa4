package io.tenure.runtime.sql;

import com.google.protobuf.ByteString;
import io.tenure.api.SqlException;
import io.tenure.runtime.HostFault;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Violation;
import io.tenure.runtime.alarms.AlarmTable;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;

/**
 * Erases the deleted data for which a turn or a migration had no room or no time. It runs in short
 * turns of an alarm, so the object's calls come between them. It needs none of the object's code,
 * and changes no byte that means anything. Once no page is left, it merges the {@link
 * SearchIndexes} if they have deleted words.
 *
 * <p>FTS5 cannot pause among deleted words. Where an index has hardly any others, its least step is
 * too long for a turn, and runs as upkeep.
 */
public final class Sweep {
  private static final int MOST_PAGES_PER_TURN = 256;

  private static final int MOST_READS_TO_MERGE = 1024;

  /** Each page may take a round trip to a distant store. */
  private static final long LONGEST_TURN_NANOS = Duration.ofMillis(100).toNanos();

  private final Database database;
  private final PageRows rows;
  private final FreePages free;

  private Sweep(Database database, TurnState state) {
    this.database = database;
    this.rows = new PageRows(state);
    this.free = FreePages.inWrittenTrunks(database::read, _ -> true);
  }

  /** One turn, from whose state the alarm has been removed. It sets that again if pages remain. */
  public static Outcome run(TurnState state, long nowMillis) {
    var clock = InstantSource.fixed(Instant.ofEpochMilli(nowMillis));
    try {
      var database = new Database(state, clock);
      Optional<PagesToSweep> first = PagesToSweep.firstIn(state);
      if (first.isPresent()) {
        new Sweep(database, state).visit(first.get(), state);
      } else {
        mergeIndexesIfDue(database, state, clock);
      }
      database.setAlarmForWords();
      Optional<PagesToSweep> left = PagesToSweep.firstIn(state);
      left.ifPresent(_ -> PagesToSweep.setAlarm(AlarmTable.readFrom(state), clock, state));
      database.saveSweep(left.isEmpty());
      return new Outcome.Returned(ByteString.copyFromUtf8("null"));
    } catch (TurnState.NotLoaded | SqlException | Violation | HostFault e) {
      return new Outcome.Failed(e.getMessage());
    }
  }

  private static void mergeIndexesIfDue(Database database, TurnState state, InstantSource clock) {
    DeletedWords words = database.words();
    if (words == null
        || !words.needsSweep()
        || words.sweepMillis(clock.millis()) > clock.millis()) {
      return;
    }
    try {
      mergeIndexes(database, clock, /* isUpkeep= */ false);
    } catch (Database.TooManyReads _) {
      throw state.demandUpkeep(own -> mergeAsUpkeep(own, clock));
    }
  }

  private static void mergeAsUpkeep(TurnState state, InstantSource clock) {
    var database = new Database(state, clock);
    try {
      mergeIndexes(database, clock, /* isUpkeep= */ true);
    } catch (SqlException e) {
      throw new Violation(e.getMessage(), e);
    }
    database.saveSweep(/* isFinished= */ false);
  }

  private static void mergeIndexes(Database database, InstantSource clock, boolean isUpkeep) {
    DeletedWords words = database.words();
    SqliteLibrary.require();
    var connection = new Connection(/* isForMigration= */ isUpkeep);
    database.limitReads(isUpkeep ? Integer.MAX_VALUE : MOST_READS_TO_MERGE);
    connection.attach(database, clock);
    try {
      boolean isMerging = connection.mergeIndexes(/* beginsPass= */ !words.isMerging());
      database.setWords(new DeletedWords(words.isMerging() ? words.dueMillis() : 0, isMerging));
      database.limitReads(Integer.MAX_VALUE);
      database.save();
    } finally {
      connection.close();
    }
  }

  private void visit(PagesToSweep pages, TurnState state) {
    long startNanos = System.nanoTime();
    int visited = 0;
    do {
      sweep(pages.take());
    } while (!pages.isEmpty()
        && ++visited < MOST_PAGES_PER_TURN
        && System.nanoTime() - startNanos < LONGEST_TURN_NANOS);
    pages.writeTo(state);
  }

  private void sweep(int page) {
    // A migration that did not finish may have staged pages beyond the end.
    if (page > database.pages() || free.leaves().get(page)) {
      rows.delete(page);
      return;
    }
    var unused = new UnusedBytes(database, it -> database.read(it).clone(), free);
    unused.findOverflowEndsOf(page);
    rows.sweep(page, unused.of(page), database.schema());
    unused.overflowPages().forEach(last -> rows.sweep(last, unused.of(last), database.schema()));
  }
}
