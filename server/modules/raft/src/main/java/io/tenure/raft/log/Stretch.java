package io.tenure.raft.log;

import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Consecutive sound entries that a {@link LogSurvey} has found. There may be none. */
public final class Stretch {
  /** The records of one file that belong to a stretch. */
  record Part(Path file, RecordScan.Start start, boolean endsBadly) {}

  final List<Part> parts = new ArrayList<>();
  private final NavigableMap<Long, Long> termsByFirstIndex = new TreeMap<>();
  private final NavigableMap<Long, Entry> voters = new TreeMap<>();
  private final long firstIndex;
  private long lastIndex;

  Stretch(long firstIndex) {
    this.firstIndex = firstIndex;
    this.lastIndex = firstIndex - 1;
  }

  /** Takes in the sound records that continue it, from a scan that has begun at this start. */
  Part extend(Path file, RecordScan.Start start, RecordScan scan) throws IOException {
    for (LogRecord record = scan.next(); record != null; record = scan.next()) {
      add(record.entry());
    }
    parts.add(new Part(file, start, scan.endsBadly()));
    return parts.getLast();
  }

  private void add(Entry entry) {
    if (entry.term() != termAt(lastIndex)) {
      termsByFirstIndex.put(lastIndex + 1, entry.term());
    }
    lastIndex++;
    if (entry.namesVoters()) {
      voters.put(lastIndex, entry);
    }
  }

  public long firstIndex() {
    return firstIndex;
  }

  /**
   * If the bad record before its first could be measured: the checksum that this names, and that of
   * its bytes. One of them is the lost entry's, unless the damage has hit both.
   */
  List<Integer> precedingChecksums() {
    return parts.isEmpty() ? List.of() : parts.getFirst().start().precedingChecksums();
  }

  public long lastIndex() {
    return lastIndex;
  }

  /** 0 if it does not hold that entry. */
  public long termAt(long index) {
    return index < firstIndex || index > lastIndex
        ? 0
        : termsByFirstIndex.floorEntry(index).getValue();
  }

  /** The last of its entries up to this index that names voters. */
  public Optional<Entry> votersAt(long index) {
    return Optional.ofNullable(voters.floorEntry(index)).map(Map.Entry::getValue);
  }
}
