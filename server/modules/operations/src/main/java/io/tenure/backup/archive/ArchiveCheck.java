package io.tenure.backup.archive;

import io.tenure.backup.BackupException;
import io.tenure.backup.BackupReader;
import io.tenure.backup.Parallel;
import io.tenure.backup.Selection;
import io.tenure.backup.archive.ShardFiles.Chain;
import io.tenure.backup.archive.ShardFiles.OpenBase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Reads every file of an archive, and says which moments it has. */
public final class ArchiveCheck {
  private static final int FILES_AT_ONCE = 8;

  private record Span(long from, long to) {}

  private ArchiveCheck() {}

  /** One sentence for each stretch of time in which the whole cluster can be restored. */
  public static List<String> of(Archive archive)
      throws BackupException, IOException, InterruptedException {
    Roster roster = archive.checkedRoster();
    long first =
        roster.born().keySet().containsAll(roster.shards())
            ? roster.born().values().stream().min(Long::compare).orElse(0L)
            : 0;
    List<Span> common = List.of(new Span(first, Long.MAX_VALUE));
    for (int shard : roster.shards()) {
      common = overlapOf(common, joined(spansOf(archive, shard, roster)));
    }
    if (common.isEmpty()) {
      throw BackupException.outsideHistory(
          "the archive has no moment at which every shard has its files");
    }
    return common.stream()
        .map(
            it ->
                "It has every moment from %s to %s."
                    .formatted(Times.instant(it.from), Times.instant(it.to)))
        .toList();
  }

  private static List<Span> spansOf(Archive archive, int shard, Roster roster)
      throws BackupException, IOException, InterruptedException {
    ShardFiles files = archive.shard(shard);
    List<Span> spans = new ArrayList<>();
    if (roster.born().containsKey(files.shard)) {
      spans.add(new Span(0, roster.born().get(files.shard)));
    }
    List<Base> bases = files.bases();
    List<Long> gaps = files.gaps();
    boolean keepsNoShares = false;
    for (int i = 0; i < bases.size(); i++) {
      Base base = bases.get(i);
      OpenBase open = files.open(base);
      archive.requireNotesOf(shard, open.header().getKnown());
      BackupReader rows = open.rows();
      rows.forEachPage(rows.manifest().sources(), (_, _) -> {});
      long until = i + 1 < bases.size() ? bases.get(i + 1).time() : Long.MAX_VALUE;
      Chain log = files.chain(OptionalLong.of(base.term()), base.time(), until);
      List<Boolean> areEmpty =
          Parallel.map(
              log.segments(),
              FILES_AT_ONCE,
              it -> {
                SegmentFile file = files.read(it, Selection.EVERYTHING);
                archive.requireNotesOf(shard, file.known());
                return file.keepsNoShares();
              });
      keepsNoShares = !areEmpty.isEmpty() && areEmpty.getLast();
      boolean isCut = log.end() < until && (i + 1 < bases.size() || log.resumes().isPresent());
      if (isCut && gaps.stream().noneMatch(gap -> log.end() <= gap && gap <= until)) {
        throw files.holeAt(log.end(), log.resumes().orElse(until));
      }
      spans.add(new Span(base.time(), log.end()));
    }
    Long retired = roster.retired().get(files.shard);
    if (retired != null) {
      spans.add(new Span(keepsNoShares ? spans.getLast().to : retired, Long.MAX_VALUE));
    }
    return spans;
  }

  private static List<Span> joined(List<Span> spans) {
    List<Span> joined = new ArrayList<>();
    for (Span span : spans) {
      if (!joined.isEmpty() && span.from <= joined.getLast().to) {
        Span last = joined.removeLast();
        joined.add(new Span(last.from, Math.max(last.to, span.to)));
      } else {
        joined.add(span);
      }
    }
    return joined;
  }

  private static List<Span> overlapOf(List<Span> some, List<Span> others) {
    return some.stream()
        .flatMap(
            one ->
                others.stream()
                    .map(it -> new Span(Math.max(one.from, it.from), Math.min(one.to, it.to))))
        .filter(it -> it.from <= it.to)
        .toList();
  }
}
