package io.tenure.backup.archive;

import static java.util.Comparator.comparingLong;

import io.tenure.backup.BackupException;
import io.tenure.backup.Pipeline;
import io.tenure.backup.Selection;
import io.tenure.backup.archive.ShardFiles.OpenBase;
import io.tenure.backup.archive.Timeline.Absent;
import io.tenure.backup.archive.Timeline.Cause;
import io.tenure.backup.archive.Timeline.Lacking;
import io.tenure.backup.archive.Timeline.Present;
import io.tenure.backup.archive.Timeline.Stretch;
import io.tenure.wire.Change;
import io.tenure.wire.ObjectPiece;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads every file of an archive, and says which moments it has. */
public final class ArchiveCheck {
  private static final int FILES_AT_ONCE = 8;

  private record Span(long from, long to) {
    String inWords() {
      return "from %s to %s".formatted(Times.instant(from), Times.instant(to));
    }
  }

  private ArchiveCheck() {}

  /** One sentence for each stretch of time in which the whole cluster can be restored. */
  public static List<String> of(Archive archive)
      throws BackupException, IOException, InterruptedException {
    Roster roster = archive.checkedRoster();
    long first =
        roster.shards().stream().mapToLong(it -> roster.birthOf(it).orElse(0)).min().orElse(0);
    List<Span> common = List.of(new Span(first, Long.MAX_VALUE));
    for (int shard : roster.shards()) {
      common =
          overlapOf(common, joined(spansOf(archive, new Timeline(archive.shard(shard), roster))));
    }
    if (common.isEmpty()) {
      throw BackupException.outsideHistory(
          "the archive has no moment at which every shard has its files");
    }
    long firstInPart = roster.firstTimeElsewhere();
    List<String> sentences = new ArrayList<>();
    for (Span span : overlapOf(common, List.of(new Span(Timeline.EVER, firstInPart - 1)))) {
      sentences.add("It has every moment %s.".formatted(span.inWords()));
    }
    for (Span span : overlapOf(common, List.of(new Span(firstInPart, Long.MAX_VALUE - 1)))) {
      sentences.add("It has only some objects' moments %s.".formatted(span.inWords()));
    }
    archive.noteOnPlacesNotGiven().ifPresent(sentences::add);
    return sentences;
  }

  /** The oldest first. */
  private static List<Span> spansOf(Archive archive, Timeline shard)
      throws BackupException, IOException, InterruptedException {
    List<Span> spans = new ArrayList<>();
    for (long to = Long.MAX_VALUE; ; ) {
      Stretch stretch = shard.at(to);
      var span = new Span(stretch.from(), to);
      switch (stretch) {
        case Absent _ -> spans.add(span);
        case Present present -> spans.addAll(checked(archive, shard.files, present, span));
        case Lacking lack when lack.cause() == Cause.DAMAGE -> throw lack.why();
        case Lacking _ -> {}
      }
      if (stretch.from() == Timeline.EVER) {
        return spans.stream().sorted(comparingLong(Span::from)).toList();
      }
      to = stretch.from() - 1;
    }
  }

  /** Reads the files of a span, and returns what purges have left of it. */
  private static List<Span> checked(Archive archive, ShardFiles files, Present present, Span span)
      throws BackupException, IOException, InterruptedException {
    var sieve = new Sieve(Removals.after(span.from, files));
    OpenBase open = files.open(present.base());
    archive.requireNotesOf(files.shard, open.header().getKnown());
    open.rows()
        .forEachPageInOrder(
            open.source(),
            page -> {
              for (ObjectPiece piece : page.getPiecesList()) {
                var _ = sieve.leaveOf(piece, present.base());
              }
            });
    Pipeline.forEachResult(
        present.log(),
        FILES_AT_ONCE,
        segment -> files.read(segment, Selection.EVERYTHING),
        file -> {
          archive.requireNotesOf(files.shard, file.known());
          for (Change change : file.changes()) {
            if (change.getTime() > span.from) {
              var _ = sieve.leaveOf(change);
            }
          }
        });
    List<Span> left = List.of(span);
    for (Sieve.Loss loss : sieve.losses()) {
      left =
          overlapOf(
              left,
              List.of(
                  new Span(Timeline.EVER, loss.from() - 1),
                  new Span(loss.until(), Long.MAX_VALUE)));
    }
    return left;
  }

  private static List<Span> joined(List<Span> spans) {
    List<Span> joined = new ArrayList<>();
    for (Span span : spans) {
      if (!joined.isEmpty() && span.from - 1 <= joined.getLast().to) {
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
