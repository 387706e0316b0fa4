package io.tenure.backup.archive;

import io.tenure.backup.BackupException;
import io.tenure.backup.BackupReader;
import io.tenure.backup.Manifest;
import io.tenure.backup.Manifest.Source;
import io.tenure.backup.Selection;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.wire.BaseHeader;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One shard's folder in an archive. Any thread may use it.
 *
 * <pre>
 * bases/TIME-TERM         the header of a {@link Base}
 * rows/TIME-TERM/         its rows, and a copy of a header that a purge has rewritten
 * log/HOUR/TO-FROM-TERM   a {@link Segment}
 * gaps/FROM               empty. The changes after this time were not kept, up to the next base
 * removed/TIME            see {@link Removals}
 * </pre>
 */
final class ShardFiles {
  static final String GAPS = "gaps/";

  /** The newest file is replaced every few seconds, and a slow reader may miss several in a row. */
  private static final int MOST_REPLACEMENTS = 20;

  private static final Pattern GAP = Pattern.compile(GAPS + Times.IN_NAME);

  /**
   * Segments that follow each other.
   *
   * @param end the time that they reach
   * @param resumes where the log goes on after a hole, if it does and the chain ends for that
   */
  record Chain(List<Segment> segments, long end, OptionalLong resumes) {}

  /** A base's header, and a reader of its rows. */
  record OpenBase(Base base, BaseHeader header, BackupReader rows) {
    Source source() {
      return rows.manifest().sources().getFirst();
    }
  }

  final int shard;
  final BackupStorage storage;

  ShardFiles(BackupStorage archive, int shard) {
    this.shard = shard;
    this.storage = archive.within(folderOf(shard));
  }

  private static String folderOf(int shard) {
    return "shard-" + shard + "/";
  }

  static BackupException damaged(String file, String why) {
    return new BackupException("the archive is damaged: %s %s".formatted(file, why));
  }

  String pathOf(String name) {
    return folderOf(shard) + name;
  }

  /** The oldest first. */
  List<Base> bases() throws IOException {
    return storage.listAll(Base.FOLDER).stream().flatMap(it -> Base.of(it).stream()).toList();
  }

  /** When each recorded gap began, the oldest first. */
  List<Long> gaps() throws IOException {
    return storage.listAll(GAPS).stream()
        .map(it -> GAP.matcher(it.name()))
        .filter(Matcher::matches)
        .map(it -> Times.fromName(it.group(1)))
        .toList();
  }

  OpenBase open(Base base) throws BackupException, IOException {
    String path = pathOf(base.name());
    byte[] file = storage.read(base.name()).orElseThrow(() -> damaged(path, "is missing"));
    BaseHeader header = Sealed.read(path, file, BaseHeader.parser());
    Manifest manifest = Manifest.decode(header.getManifest().toByteArray());
    if (!manifest.id().equals(base.id()) || manifest.sources().getFirst().group() != shard) {
      throw damaged(path, "is a copy of another file");
    }
    return new OpenBase(base, header, new BackupReader(storage.within(Base.ROWS), manifest));
  }

  /** Whether its header is sound, and each of its files is there with the right size. */
  boolean hasAllOf(Base base) throws IOException {
    Map<String, Long> sizes = new HashMap<>();
    storage.listAll(Base.ROWS + base.id() + "/").forEach(it -> sizes.put(it.name(), it.bytes()));
    try {
      return open(base).source().chunks().stream()
          .allMatch(
              it ->
                  sizes.getOrDefault(
                          Base.ROWS + Manifest.fileOf(base.id(), shard, it.number()), -1L)
                      == it.bytes());
    } catch (BackupException _) {
      return false;
    }
  }

  /** Visits the segments that end after this time, by their ends, while the visitor says so. */
  void visitSegmentsAfter(long time, Predicate<Segment> visitor) throws IOException {
    storage.visit(
        Segment.FOLDER,
        Segment.nameBefore(time),
        file -> Segment.of(file).map(visitor::test).orElse(true));
  }

  /**
   * Follows the log from one time until it has reached another, or ends.
   *
   * @param term empty for that of the first segment which fits
   */
  Chain chain(OptionalLong term, long from, long until) throws IOException {
    var walk =
        new Predicate<Segment>() {
          final ArrayDeque<Segment> found = new ArrayDeque<>();
          OptionalLong ofChain = term;
          OptionalLong resumes = OptionalLong.empty();
          long end = from;

          @Override
          public boolean test(Segment next) {
            if (next.goesOnFrom(end) && next.term() == ofChain.orElse(next.term())) {
              while (!found.isEmpty() && found.getLast().from() >= next.from()) {
                found.removeLast();
              }
              found.add(next);
              end = next.to();
              ofChain = OptionalLong.of(next.term());
              resumes = OptionalLong.empty();
            } else if (next.to() > end && resumes.isEmpty()) {
              resumes = OptionalLong.of(Math.max(next.from(), end));
            }
            // A later leader's first file may begin before an earlier one's last.
            return end < until && (resumes.isEmpty() || next.from() <= until);
          }
        };
    if (from < until) {
      visitSegmentsAfter(from, walk);
    }
    return new Chain(List.copyOf(walk.found), walk.end, walk.resumes);
  }

  /** Has no change beyond the segment's end, even if a longer file has replaced it. */
  SegmentFile read(Segment segment, Selection wanted) throws BackupException, IOException {
    Segment present = segment;
    for (int replacements = 0; replacements < MOST_REPLACEMENTS; replacements++) {
      String name = present.name();
      try {
        SegmentFile file =
            SegmentFile.decode(
                pathOf(name),
                (offset, length) ->
                    storage
                        .read(name, offset, length)
                        .orElseThrow(() -> new NoSuchFileException(name)),
                wanted);
        return new SegmentFile(
            file.format(),
            file.changes().stream().filter(it -> it.getTime() <= segment.to()).toList(),
            file.keepsNoShares(),
            file.known());
      } catch (NoSuchFileException _) {
        Optional<Segment> longer = replacementOf(present);
        if (longer.isEmpty()) {
          break;
        }
        present = longer.get();
      }
    }
    throw damaged(pathOf(segment.name()), "is missing");
  }

  private Optional<Segment> replacementOf(Segment gone) throws IOException {
    return storage.list(Segment.FOLDER, Segment.nameBefore(gone.to())).stream()
        .flatMap(it -> Segment.of(it).stream())
        .filter(it -> it.term() == gone.term() && it.from() == gone.from())
        .reduce((_, later) -> later);
  }

  /** Returns the file's size. */
  int write(Segment segment, SegmentFile contents) throws IOException {
    byte[] file = contents.encode(pathOf(segment.name()));
    storage.write(segment.name(), file);
    return file.length;
  }

  boolean hasGapBetween(long from, long to) throws IOException {
    return gaps().stream().anyMatch(gap -> from <= gap && gap <= to);
  }

  /** Says why the log does not go on from there. */
  BackupException holeAt(long from, long to) throws IOException {
    boolean isRecorded = hasGapBetween(from, to);
    return BackupException.outsideHistory(
        "the history of shard %d has %s from %s to %s"
            .formatted(
                shard, isRecorded ? "a gap" : "no file", Times.instant(from), Times.instant(to)));
  }
}
