package io.tenure.raft.log;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.google.protobuf.ByteString;
import io.tenure.kv.DiskException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads a log that no replica runs on, and changes no file. One thread may use it. */
public final class SetAsideLog implements Closeable {
  private final Segments segments;
  private final PrecedingTerms precedingTerms;

  private SetAsideLog(Segments segments, PrecedingTerms precedingTerms) {
    this.precedingTerms = precedingTerms;
    this.segments = segments;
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
    return open(folder, survey.end(), precedingTerms);
  }

  /** Reads one of the stretches that a survey of the folder has found. */
  public static SetAsideLog open(Path folder, Stretch stretch, PrecedingTerms precedingTerms)
      throws IOException {
    Segments segments = new Segments(folder, Long.MAX_VALUE);
    try {
      segments.loadToRead(stretch);
    } catch (IOException | RuntimeException e) {
      segments.close();
      throw e;
    }
    return new SetAsideLog(segments, precedingTerms);
  }

  /** The entries of {@link #recordsAfter}, up to the first that is damaged. */
  public static List<LogEntry> entriesIn(ByteString records, long afterIndex) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    InputStream in = records.newInput();
    while (true) {
      byte[] record = LogRecords.next(in, in.available());
      LogEntry entry = LogRecords.decode(record, afterIndex + entries.size() + 1);
      if (entry == null) {
        return entries;
      }
      entries.add(entry);
    }
  }

  public long firstIndex() {
    return segments.firstIndex();
  }

  public long lastIndex() {
    return segments.nextIndex() - 1;
  }

  /** 0 if the log does not hold that entry. */
  public long termAt(long index) throws IOException {
    LogEntry entry = segments.read(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  /** What the machine would be given. Empty for one of Raft's own entries. */
  public ByteString dataAt(long index) throws IOException {
    LogEntry entry = segments.read(index);
    return entry != null && entry.getType() == EntryType.ENTRY_TYPE_DATA
        ? ByteString.copyFrom(entry.sliceData())
        : ByteString.EMPTY;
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

  /**
   * The entries after this index, the first of which it must hold, until they have passed so many
   * bytes.
   */
  public ByteString recordsAfter(long index, int enoughBytes) throws IOException {
    ByteString records = ByteString.EMPTY;
    for (long next = index + 1; next <= lastIndex() && records.size() < enoughBytes; next++) {
      List<LogEntry> entry = List.of(segments.read(next));
      for (ByteBuffer piece : LogRecords.encode(entry, new int[1])) {
        records = records.concat(ByteString.copyFrom(piece));
      }
    }
    return records;
  }

  @Override
  public void close() throws IOException {
    segments.close();
  }
}
