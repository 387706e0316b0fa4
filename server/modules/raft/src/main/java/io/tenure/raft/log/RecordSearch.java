package io.tenure.raft.log;

import io.tenure.raft.core.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Finds where a log's file goes on behind a bad record.
 *
 * <p>An entry holds users' bytes, which may look just like records. So this steps over the bad
 * record wherever its length can be told, and never looks inside. A record has its length twice: in
 * its header, and in the field of its data. Only where both are lost does it search, and then it
 * takes only records that fit in with all that lies before and behind them.
 */
final class RecordSearch {
  /**
   * @param precedingChecksums see {@link Stretch#precedingChecksums}
   */
  record Found(int offset, long index, List<Integer> precedingChecksums) {}

  /** Records of consecutive entries. The first and the last are sound. */
  private record Run(int start, Entry first, int end, Entry last) {
    boolean fitsBefore(Run later) {
      return last.term() <= later.first.term()
          && canHold(later.start - end, later.first.index() - last.index() - 1);
    }
  }

  /** Where the record of this entry begins. That may be beyond the file's end. */
  private record Place(long offset, long index) {}

  private final byte[] bytes;

  /** The bytes are the rest of a file, from the start of the bad record. */
  RecordSearch(byte[] bytes) {
    this.bytes = bytes;
  }

  /**
   * @param index of the entry that the bad record should hold
   * @param leastTerm of the entry before that one, or 0
   */
  Optional<Found> firstSound(long index, long leastTerm) {
    var place = new Place(0, index);
    for (Optional<Place> next = stepOver(place); next.isPresent(); next = stepOver(place)) {
      if (next.get().offset >= bytes.length) {
        return Optional.empty();
      } else if (soundAt(next.get()) != null) {
        int offset = (int) next.get().offset;
        List<Integer> checksums = LogRecord.checksumsOf(bytes, (int) place.offset, offset);
        return Optional.of(new Found(offset, next.get().index, checksums));
      }
      place = next.get();
    }
    return search(place, leastTerm).map(run -> new Found(run.start, run.first.index(), List.of()));
  }

  /** The place behind a bad record, if that record still shows it. */
  private Optional<Place> stepOver(Place bad) {
    if (bad.offset + LogRecord.LEAST_BYTES > bytes.length) {
      return Optional.empty();
    }
    int at = (int) bad.offset;
    long byHeader = bad.offset + LogRecord.HEADER_BYTES + ByteBuffer.wrap(bytes).getInt(at);
    OptionalLong byFields = LogRecord.endByFields(bytes, at, bad.index);
    var afterHeader = new Place(byHeader, bad.index + 1);
    var afterFields = new Place(byFields.orElse(-1), bad.index + 1);
    if (byFields.isPresent() && (afterFields.equals(afterHeader) || isWhole(at, afterFields))) {
      return Optional.of(afterFields);
    }
    return List.of(afterHeader, afterFields).stream()
        .filter(next -> next.offset > at + LogRecord.LEAST_BYTES)
        .filter(next -> next.offset == bytes.length || soundAt(next) != null)
        .findFirst();
  }

  /** Whether the record's checksum is that of its bytes up to there. */
  private boolean isWhole(int at, Place next) {
    return next.offset <= bytes.length
        && LogRecord.checksumsOf(bytes, at, (int) next.offset).size() == 1;
  }

  /** The file's last run is the surest, so each earlier one must fit in before the next. */
  private Optional<Run> search(Place lost, long leastTerm) {
    Run earliest = null;
    for (Run run : runsBehind(lost, leastTerm).reversed()) {
      if (earliest == null || run.fitsBefore(earliest)) {
        earliest = run;
      }
    }
    return Optional.ofNullable(earliest);
  }

  private List<Run> runsBehind(Place lost, long leastTerm) {
    List<Run> runs = new ArrayList<>();
    int outsideTornRecord = -1;
    for (int at = (int) lost.offset + 1; at < bytes.length; at++) {
      LogRecord record = LogRecord.at(bytes, at);
      if (record != null
          && record.entry().term() >= leastTerm
          && canHold(at - lost.offset, record.entry().index() - lost.index)) {
        Run run = runFrom(at, record);
        runs.add(run);
        at = run.end - 1;
        if (outsideTornRecord < 0 && isLastRecord(new Place(run.end, run.last.index() + 1))) {
          outsideTornRecord = runs.size();
        }
      }
    }
    // What only seemed to be the file's last record has true ones behind it, up to the very end.
    return outsideTornRecord < 0 || runs.getLast().end == bytes.length
        ? runs
        : runs.subList(0, outsideTornRecord);
  }

  private Run runFrom(int start, LogRecord first) {
    var run = new Run(start, first.entry(), start + first.sizeBytes(), first.entry());
    while (true) {
      var next = new Place(run.end, run.last.index() + 1);
      if (soundAt(next) == null) {
        next = stepOver(next).orElse(next);
      }
      LogRecord record = soundAt(next);
      if (record == null) {
        return run;
      }
      run = new Run(start, run.first, (int) next.offset + record.sizeBytes(), record.entry());
    }
  }

  private boolean isLastRecord(Place bad) {
    return stepOver(bad).filter(next -> next.offset >= bytes.length).isPresent();
  }

  /** Null unless that entry's record begins there, and is sound. */
  private LogRecord soundAt(Place place) {
    LogRecord record = place.offset < bytes.length ? LogRecord.at(bytes, (int) place.offset) : null;
    return record != null && record.entry().index() == place.index ? record : null;
  }

  /** Whether a gap may once have had so many records. */
  private static boolean canHold(long gapBytes, long records) {
    return records > 0 && records <= gapBytes / LogRecord.LEAST_BYTES;
  }
}
