package io.tenure.raft.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.kv.DiskException;
import io.tenure.raft.core.Entry;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reads a log that no replica runs on, and changes no file. One thread may use it. */
public final class SetAsideLog implements Closeable {
  private final NavigableMap<Long, Segment> segments = new TreeMap<>();
  private final PrecedingTerms precedingTerms;
  private final List<Integer> precedingChecksums;

  private SetAsideLog(PrecedingTerms precedingTerms, List<Integer> precedingChecksums) {
    this.precedingChecksums = precedingChecksums;
    this.precedingTerms = precedingTerms;
  }

  /**
   * Reads all of it. It begins after its last damaged entry, and this throws if its end is in
   * doubt.
   */
  public static SetAsideLog open(Path folder, PrecedingTerms precedingTerms) throws IOException {
    LogSurvey survey = LogSurvey.of(folder);
    if (survey.isEndInDoubt() || survey.end().parts.isEmpty()) {
      throw DiskException.damaged("nothing shows where the log in " + folder + " ended");
    }
    return open(survey.end(), precedingTerms);
  }

  /** Reads one of the stretches that a survey has found. */
  public static SetAsideLog open(Stretch stretch, PrecedingTerms precedingTerms)
      throws IOException {
    var log = new SetAsideLog(precedingTerms, stretch.precedingChecksums());
    try {
      for (Stretch.Part part : stretch.parts) {
        Segment empty = log.segments.put(part.start().index(), Segment.of(part));
        if (empty != null) {
          empty.close();
        }
      }
    } catch (IOException | RuntimeException e) {
      log.close();
      throw e;
    }
    return log;
  }

  /** The entries of {@link #recordsAfter}, up to the first that is damaged. */
  public static List<Entry> entriesIn(ByteString records, long afterIndex) throws IOException {
    List<Entry> entries = new ArrayList<>();
    InputStream in = records.newInput();
    while (true) {
      LogRecord record = LogRecord.next(in, in.available());
      if (record == null || record.entry().index() != afterIndex + entries.size() + 1) {
        return entries;
      }
      entries.add(record.entry());
    }
  }

  public long firstIndex() {
    return segments.firstKey();
  }

  public long lastIndex() {
    return segments.lastEntry().getValue().nextIndex() - 1;
  }

  /** 0 if the log does not hold that entry. */
  public long termAt(long index) throws IOException {
    Entry entry = read(index);
    return entry == null ? 0 : entry.term();
  }

  /** What the machine would be given. Empty for one of Raft's own entries. */
  public ByteString dataAt(long index) throws IOException {
    Entry entry = read(index);
    return entry == null || entry.namesVoters() ? ByteString.EMPTY : entry.data();
  }

  private Entry read(long index) throws IOException {
    Map.Entry<Long, Segment> holder = segments.floorEntry(index);
    return holder == null ? null : holder.getValue().read(index);
  }

  /**
   * The term that a peer's entry at this index must have for the two logs to meet there, or 0 if
   * they cannot. They can also meet just before this log's first entry.
   */
  public long termToMatchAt(long index) throws IOException {
    return index > 0 && index == firstIndex() - 1
        ? precedingTerms.before(index + 1, termAt(index + 1))
        : termAt(index);
  }

  /** They can also meet there if the peer's entry has one of these checksums. */
  public List<Integer> checksumsToMatchAt(long index) {
    return index == firstIndex() - 1 ? precedingChecksums : List.of();
  }

  /**
   * The entries after this index, the first of which it must hold, until they have passed so many
   * bytes.
   */
  public ByteString recordsAfter(long index, int enoughBytes) throws IOException {
    ByteString records = ByteString.EMPTY;
    for (long next = index + 1; next <= lastIndex() && records.size() < enoughBytes; next++) {
      byte[] record = LogRecord.encode(read(next));
      records = records.concat(UnsafeByteOperations.unsafeWrap(record));
    }
    return records;
  }

  @Override
  public void close() throws IOException {
    for (Segment segment : segments.values()) {
      segment.close();
    }
  }
}
