package io.tenure.raft.log;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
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
  /** The bytes of one file that belong to a stretch. */
  record Part(Path file, long firstIndex, int startOffset, int endOffset) {}

  final List<Part> parts = new ArrayList<>();
  private final NavigableMap<Long, Long> termsByFirstIndex = new TreeMap<>();
  private final NavigableMap<Long, ConfigurationEntry> voters = new TreeMap<>();
  private final long firstIndex;
  private long lastIndex;

  Stretch(long firstIndex) {
    this.firstIndex = firstIndex;
    this.lastIndex = firstIndex - 1;
  }

  /** Takes in the sound records that continue it at this offset, and returns where they end. */
  int extend(Path file, int offset) throws IOException {
    try (Segment segment = Segment.toRead(file, lastIndex + 1, offset)) {
      segment.load(this::add);
      parts.add(new Part(file, segment.firstIndex, offset, segment.sizeBytes()));
      return segment.sizeBytes();
    }
  }

  private void add(LogEntry entry) {
    if (entry.getId().getTerm() != termAt(lastIndex)) {
      termsByFirstIndex.put(lastIndex + 1, entry.getId().getTerm());
    }
    lastIndex++;
    LogRecords.votersIn(entry).ifPresent(named -> voters.put(lastIndex, named));
  }

  public long firstIndex() {
    return firstIndex;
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
  public Optional<ConfigurationEntry> votersAt(long index) {
    return Optional.ofNullable(voters.floorEntry(index)).map(Map.Entry::getValue);
  }
}
