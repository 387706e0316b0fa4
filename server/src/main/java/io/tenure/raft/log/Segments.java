package io.tenure.raft.log;

import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.core.Entry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
 * <p>One thread changes the new end, and only while no write is under way. Any other may read, or
 * work on the older files.
 */
final class Segments implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Segments.class);
  private static final Pattern NAME = Pattern.compile("(0\\d{19})\\.log");
  private static final int LEAST_WASTED_BYTES = 1 << 20;

  private final Path folder;
  private final SpareFiles spares;
  private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
  private boolean closed;

  /** The entries before this one are not needed. */
  private volatile long neededIndex;

  Segments(Path folder, SpareFiles spares) {
    this.folder = folder;
    this.spares = spares;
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
   * Shows every entry to the caller, oldest first, and cuts off whatever follows the last. Close
   * this even if it throws.
   *
   * @param committedIndex a bad record up to this one is damage, and not a torn tail
   */
  void load(long committedIndex, Consumer<Entry> each) throws IOException {
    Folders.create(folder);
    spares.deleteAll();
    List<Path> files = LogSurvey.filesIn(folder);
    boolean endsBadly = false;
    for (Path path : files) {
      long firstIndex = firstIndexOf(path).orElseThrow();
      if (!segments.isEmpty() && nextIndex() != firstIndex) {
        throw damageAtTheEnd();
      }
      try (var scan = new RecordScan(path, RecordScan.Start.ofFile(firstIndex))) {
        open(firstIndex).load(scan, each);
        endsBadly = path.equals(files.getLast()) && scan.endsBadly();
      }
    }
    if (segments.isEmpty()) {
      begin(1);
    }
    if (endsBadly && nextIndex() <= committedIndex) {
      throw damageAtTheEnd();
    } else if (endsBadly) {
      LOG.warn("Dropping torn or damaged bytes after entry {} in {}", nextIndex() - 1, folder);
    }
    // The last process may have died before it synced these, and we are about to vouch for them.
    newest().cutTo(endsBadly ? newest().endOffset() : newest().usedBytes());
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

  List<Segment> older() {
    return List.copyOf(segments.headMap(segments.lastKey()).values());
  }

  /** The only one that can have this entry, or null. */
  Segment holderOf(long index) {
    Map.Entry<Long, Segment> holder = segments.floorEntry(index);
    return holder == null ? null : holder.getValue();
  }

  /** Adds an empty segment. Returns whether its file is a reused one. */
  boolean begin(long firstIndex) throws IOException {
    Path path = fileIn(folder, firstIndex);
    boolean isReused = spares.tryToMoveTo(path, firstIndex);
    if (!isReused) {
      Files.createFile(path);
      Folders.sync(folder);
    }
    open(firstIndex);
    return isReused;
  }

  synchronized void truncateFrom(long index) throws IOException {
    while (segments.size() > 1 && segments.lastKey() > index) {
      delete(newest());
    }
    // To cut a file within a block writes that block again.
    if (!newest().forgetFrom(index)) {
      newest().cutTo(newest().usedBytes());
    } else if (!tryToPack(newest())) {
      newest().cutTo(newest().endOffset());
    }
  }

  /** Leaves an empty log, whose first entry will have this index. */
  synchronized void restartAt(long index) throws IOException {
    neededIndex = 0;
    while (!segments.isEmpty()) {
      delete(newest());
    }
    Files.createFile(fileIn(folder, index));
    Folders.sync(folder);
    open(index);
  }

  void needOnlyFrom(long index) {
    neededIndex = index;
  }

  /**
   * Drops the oldest file if none of its entries is needed, and says whether it did.
   *
   * @param leastSpareBytes a file of at least this size may be kept for reuse
   */
  synchronized boolean dropOldest(long leastSpareBytes, long nowNanos, GradualDeleter deleter)
      throws IOException {
    Long second = closed || segments.isEmpty() ? null : segments.higherKey(firstIndex());
    if (second == null || second > neededIndex) {
      return false;
    }
    Segment oldest = segments.firstEntry().getValue();
    oldest.close();
    if (oldest.usedBytes() >= leastSpareBytes
        && Generation.isPadded(oldest.generation())
        && spares.tryToKeep(oldest, nowNanos)) {
      segments.remove(oldest.firstIndex);
    } else {
      deleter.hold(oldest.path);
      delete(oldest);
    }
    return true;
  }

  /** A file that has taken many small writes is mostly padding. */
  static boolean isWorthPacking(Segment segment) {
    int wastedBytes = segment.usedBytes() - segment.recordBytes();
    return wastedBytes > Math.max(LEAST_WASTED_BYTES, segment.recordBytes());
  }

  /** Leaves little but its records in a file, unless it has been dropped or is being written. */
  synchronized void shrinkIfOlder(Segment segment) throws IOException {
    if (!closed && holderOf(segment.firstIndex) == segment && segment != newest()) {
      shrink(segment);
    }
  }

  synchronized void shrink(Segment segment) throws IOException {
    boolean isPacked = isWorthPacking(segment) && tryToPack(segment);
    if (!isPacked && Files.size(segment.path) > segment.usedBytes()) {
      segment.cutTo(segment.usedBytes());
    }
  }

  /** Returns false if no copy can be made, as on a full disk. */
  private boolean tryToPack(Segment segment) throws IOException {
    Path copy = null;
    try {
      copy = spares.scratchFile();
      segment.copyTo(copy);
    } catch (IOException e) {
      LOG.debug("Could not copy {}", segment.path, e);
      if (copy != null) {
        Files.deleteIfExists(copy);
      }
      return false;
    }
    segment.replaceWith(copy);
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
