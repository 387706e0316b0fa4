package io.tenure.raft.log;

import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.core.Entry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log's folder: one or more {@link Segment}s, each named after its first entry.
 *
 * <p>Files come and go only at the two ends, one at a time, and each step is synced before the
 * next. So whenever the power fails, the entries on disk are consecutive, and only the newest file
 * can be torn. Anything else is damage.
 *
 * <p>One thread at a time changes the new end. Any other may read, or drop the older files.
 */
final class Segments implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Segments.class);
  private static final Pattern NAME = Pattern.compile("(0\\d{19})\\.log");

  private final Path folder;
  private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
  private boolean endsBadly;
  private boolean closed;

  /** The entries before this one are not needed. */
  private volatile long neededIndex;

  Segments(Path folder) {
    this.folder = folder;
  }

  static Path fileIn(Path folder, long firstIndex) {
    String digits = Long.toString(firstIndex);
    return folder.resolve("0".repeat(20 - digits.length()) + digits + ".log");
  }

  /** Empty if the file is not a segment. */
  static OptionalLong firstIndexOf(Path file) {
    Matcher name = NAME.matcher(file.getFileName().toString());
    return name.matches() ? OptionalLong.of(Long.parseLong(name.group(1))) : OptionalLong.empty();
  }

  /**
   * Shows every entry to the caller, oldest first. Close this even if it throws.
   *
   * @param committedIndex a bad record up to this one is damage, and not a torn tail
   */
  void load(long committedIndex, Consumer<Entry> each) throws IOException {
    Folders.create(folder);
    for (Path path : LogSurvey.filesIn(folder)) {
      long firstIndex = firstIndexOf(path).orElseThrow();
      if (!segments.isEmpty() && nextIndex() != firstIndex) {
        throw damageAtTheEnd();
      }
      try (var scan = new RecordScan(path, RecordScan.Start.ofFile(firstIndex))) {
        open(firstIndex).load(scan, each);
        endsBadly = scan.endsBadly();
      }
    }
    if (segments.isEmpty()) {
      begin(1);
    }
    if (endsBadly && nextIndex() <= committedIndex) {
      throw damageAtTheEnd();
    }
  }

  /**
   * Cuts off whatever follows the last entry that was loaded. The last process may have died before
   * it synced the others, and we are about to vouch for them.
   */
  void syncWhatWasLoaded() throws IOException {
    if (endsBadly) {
      LOG.warn("Dropping torn or damaged bytes after entry {} in {}", nextIndex() - 1, folder);
    }
    newest().truncateFrom(nextIndex());
    Folders.sync(folder);
  }

  private DiskException damageAtTheEnd() {
    return DiskException.damaged(
        "entry %d in %s is missing, or does not match its checksum".formatted(nextIndex(), folder));
  }

  long firstIndex() {
    return segments.firstKey();
  }

  long nextIndex() {
    return newest().nextIndex();
  }

  int count() {
    return segments.size();
  }

  Segment newest() {
    return segments.lastEntry().getValue();
  }

  /** The only one that can have this entry, or null. */
  Segment holderOf(long index) {
    Map.Entry<Long, Segment> holder = segments.floorEntry(index);
    return holder == null ? null : holder.getValue();
  }

  /** Adds an empty segment. */
  void begin(long firstIndex) throws IOException {
    Files.createFile(fileIn(folder, firstIndex));
    Folders.sync(folder);
    open(firstIndex);
  }

  synchronized void truncateFrom(long index) throws IOException {
    while (segments.size() > 1 && segments.lastKey() > index) {
      delete(newest());
    }
    newest().truncateFrom(index);
  }

  /** Leaves an empty log, whose first entry will have this index. */
  synchronized void restartAt(long index) throws IOException {
    while (!segments.isEmpty()) {
      delete(newest());
    }
    begin(index);
  }

  void needOnlyFrom(long index) {
    neededIndex = index;
  }

  /** Whether none of the oldest file's entries is needed. The newest file always stays. */
  boolean hasUnneededFile() {
    Long holder = segments.floorKey(neededIndex);
    return holder != null && segments.lowerKey(holder) != null;
  }

  /** Drops the oldest file if it is not needed, and says whether it did. */
  synchronized boolean dropOldest(GradualDeleter deleter) throws IOException {
    if (closed || !hasUnneededFile()) {
      return false;
    }
    Segment oldest = segments.firstEntry().getValue();
    deleter.hold(oldest.path);
    delete(oldest);
    return true;
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    for (Segment segment : segments.values()) {
      segment.close();
    }
  }

  private Segment open(long firstIndex) throws IOException {
    Segment segment = new Segment(fileIn(folder, firstIndex), firstIndex);
    segments.put(firstIndex, segment);
    return segment;
  }

  private void delete(Segment segment) throws IOException {
    segment.close();
    Files.delete(segment.path);
    Folders.sync(folder);
    segments.remove(segment.firstIndex);
  }
}
