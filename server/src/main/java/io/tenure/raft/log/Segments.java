package io.tenure.raft.log;

import com.alipay.sofa.jraft.entity.LogEntry;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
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
 * <p>One thread changes the log. Any other may read it, or delete from its old end.
 */
final class Segments implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Segments.class);
  private static final Pattern NAME = Pattern.compile("(0\\d{19})\\.log");

  private static final int FILES_PER_DOUBLING = 64;
  private static final int MOST_DOUBLINGS = 20;
  private static final long MOST_GROWN_BYTES = 1 << 20;

  private final Path folder;
  private final long segmentBytes;
  private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
  private boolean closed;
  private volatile boolean endsNewest;

  Segments(Path folder, long segmentBytes) {
    this.folder = folder;
    this.segmentBytes = segmentBytes;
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
   * Shows every entry to the caller, oldest first, and cuts a torn tail off. Close this even if it
   * throws.
   *
   * @param committedIndex a bad record up to this one is damage, and not a torn tail
   */
  void load(long committedIndex, Consumer<LogEntry> each) throws IOException {
    Folders.create(folder);
    for (Path path : Folders.list(folder)) {
      OptionalLong named = firstIndexOf(path);
      if (named.isPresent()) {
        if (!segments.isEmpty() && nextIndex() != named.getAsLong()) {
          throw damageAtTheEnd();
        }
        open(named.getAsLong()).load(each);
      }
    }
    if (segments.isEmpty()) {
      open(1);
    }
    long unsoundBytes = Files.size(newest().path) - newest().sizeBytes();
    if (unsoundBytes > 0 && nextIndex() <= committedIndex) {
      throw damageAtTheEnd();
    } else if (unsoundBytes > 0) {
      LOG.warn("Dropping {} torn or damaged bytes at the end of {}", unsoundBytes, newest().path);
    }
    // The last process may have died before it synced these, and we are about to vouch for them.
    newest().truncateFrom(nextIndex());
    Folders.sync(folder);
  }

  /** Takes in just these entries, to be read. Close this even if it throws. */
  void loadToRead(Stretch stretch) throws IOException {
    for (Stretch.Part part : stretch.parts) {
      Segment segment = Segment.toRead(part.file(), part.firstIndex(), part.startOffset());
      segments.put(part.firstIndex(), segment);
      segment.load(_ -> {});
    }
  }

  private DiskException damageAtTheEnd() {
    return DiskException.damaged(
        "entry %d in %s is missing, or does not match its checksum".formatted(nextIndex(), folder));
  }

  /**
   * Makes sure that all that was loaded is on the disk. Only the newest file can have {@link
   * UnsyncedPages}, since the next is begun only once every sync has succeeded.
   */
  void saveAgain() throws IOException {
    UnsyncedPages.writeAgain(newest().path);
    newest().truncateFrom(nextIndex());
  }

  long firstIndex() {
    return segments.firstKey();
  }

  /** Where each file begins. */
  Set<Long> firstIndexes() {
    return segments.keySet();
  }

  long nextIndex() {
    return newest().nextIndex();
  }

  /** Null unless there is such an entry, and it is large. */
  Segment.Large largeAt(long index) {
    Map.Entry<Long, Segment> holder = segments.floorEntry(index);
    return holder == null ? null : holder.getValue().largeAt(index);
  }

  /** Null if there is no such entry. */
  LogEntry read(long index) throws IOException {
    Map.Entry<Long, Segment> holder = segments.floorEntry(index);
    return holder == null ? null : holder.getValue().read(index);
  }

  void append(List<LogEntry> entries, GroupCommit syncs) throws IOException {
    long index = entries.getFirst().getId().getIndex();
    if (index != nextIndex()) {
      throw new IOException("entry %d came in place of %d".formatted(index, nextIndex()));
    }
    boolean isFull =
        newest().sizeBytes() >= fullBytes() || (endsNewest && index > newest().firstIndex);
    if (isFull && syncs.awaitAll()) {
      endsNewest = false;
      begin(index);
    }
    newest().append(entries, syncs);
  }

  void endNewestSoon() {
    endsNewest = true;
  }

  /**
   * The size at which the newest file is full. Every file is held open, and a log that is kept for
   * a follower can be far longer than usual. So small files grow as they become many.
   */
  private long fullBytes() {
    if (segmentBytes >= MOST_GROWN_BYTES) {
      return segmentBytes;
    }
    int doublings = Math.min(segments.size() / FILES_PER_DOUBLING, MOST_DOUBLINGS);
    return Math.min(segmentBytes << doublings, MOST_GROWN_BYTES);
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

  /** Deletes the oldest file if all its entries come before this one, and says whether it did. */
  synchronized boolean deleteOldestBefore(long index, GradualDeleter deleter) throws IOException {
    Long second = closed || segments.isEmpty() ? null : segments.higherKey(firstIndex());
    boolean unneeded = second != null && second <= index;
    if (unneeded) {
      Segment oldest = segments.firstEntry().getValue();
      deleter.hold(oldest.path);
      delete(oldest);
    }
    return unneeded;
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    closeFiles();
  }

  private void closeFiles() throws IOException {
    for (Segment segment : segments.values()) {
      segment.close();
    }
  }

  private Segment newest() {
    return segments.lastEntry().getValue();
  }

  private void begin(long firstIndex) throws IOException {
    open(firstIndex);
    Folders.sync(folder);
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
