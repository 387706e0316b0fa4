package io.tenure.store.export;

import io.tenure.group.Leadership;
import io.tenure.group.Machine;
import io.tenure.group.Scans;
import io.tenure.kv.Snapshot;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Leader;
import io.tenure.wire.Question;
import io.tenure.wire.ReadSnapshot;
import io.tenure.wire.SnapshotOrder;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The snapshots that one replica holds for backups.
 *
 * <p>The order to take one goes through the log. So the snapshot has every write that was
 * acknowledged before the order was given, and all replicas have the same one: a backup that loses
 * the replica that it is reading goes on from another, at the same row.
 *
 * <p>Snapshots live in memory, and are no part of the replicated state. One that is gone only makes
 * its backup start again.
 */
public final class HeldSnapshots {
  /** A backup that has died must not keep the disk from being compacted for ever. */
  public static final Duration LIFETIME = Duration.ofMinutes(1);

  /** An order that is sent twice takes two snapshots, of which one is never kept. */
  private static final int MOST_HELD = 16;

  private record Held(Snapshot snapshot, long keptNanos) {}

  private final Machine.Parts parts;
  private final Leadership leadership;
  private final Exporter exporter;
  private final Scans scans;

  /** By log index. The one that was kept longest ago is first. */
  private final SequencedMap<Long, Held> held = new LinkedHashMap<>();

  public HeldSnapshots(Machine.Parts parts, Leadership leadership, Exporter exporter) {
    this.parts = parts;
    this.leadership = leadership;
    this.exporter = exporter;
    this.scans = new Scans(parts);
  }

  public boolean holdsAny() {
    return !held.isEmpty();
  }

  /** What the leader puts into the log for this question. */
  public static SnapshotOrder orderOf(Address asker, Question question) {
    return question.getSnapshot().toBuilder()
        .setAsker(asker.node())
        .setQuestion(question.getId())
        .build();
  }

  /** To be called with an entry's orders, once the table has committed that entry. */
  public void follow(List<SnapshotOrder> orders) {
    follow(orders, Answer.getDefaultInstance());
  }

  /** The same, where each answer is to say more than which snapshot it is about. */
  public void follow(List<SnapshotOrder> orders, Answer more) {
    for (SnapshotOrder order : orders) {
      long index = order.getSnapshot();
      switch (order.getAction()) {
        case TAKE -> index = take();
        case KEEP -> keep(index);
        case DROP -> drop(index);
        case UNRECOGNIZED -> {}
      }
      if (leadership.leads()) {
        leadership.answer(
            Address.backupRelay(order.getAsker()),
            order.getQuestion(),
            more.toBuilder().setSnapshot(index));
      }
    }
  }

  /**
   * To be called with each question, whether or not this replica leads. An order to keep a snapshot
   * counts as it arrives, because a group that has lost its quorum can log none.
   */
  public void keepIfAsked(Question question) {
    if (question.getSnapshot().getAction() == SnapshotOrder.Action.KEEP) {
      keep(question.getSnapshot().getSnapshot());
    }
  }

  public void read(Address asker, Question question) {
    ReadSnapshot read = question.getReadSnapshot();
    Held found = held.get(read.getSnapshot());
    if (parts.table().appliedIndex() < read.getSnapshot()) {
      leadership.decline(asker, question);
    } else if (found == null) {
      leadership.answer(asker, question.getId(), gone());
    } else {
      scans.read(
          asker,
          question,
          () -> pageOf(found.snapshot(), read),
          page -> answer(asker, question, page));
    }
  }

  /** A link that is backed up has better things to carry, and the backup asks again. */
  private void answer(Address asker, Question question, Answer.Builder answer) {
    boolean fits = parts.outbox().hasRoomFor(asker, answer.getExported().getSerializedSize());
    leadership.answer(
        asker,
        question.getId(),
        fits ? answer : Answer.newBuilder().setDeclined(Leader.getDefaultInstance()));
  }

  private Answer.Builder pageOf(Snapshot snapshot, ReadSnapshot read) {
    try {
      Optional<ExportPage> page =
          read.getStartsWanted() == 0
              ? exporter.read(snapshot, read)
              : Exporter.findStarts(snapshot, read);
      return page.map(Answer.newBuilder()::setExported).orElseGet(HeldSnapshots::gone);
    } catch (Exporter.UnknownRowException e) {
      return Answer.newBuilder().setRefusal(e.getMessage());
    }
  }

  private static Answer.Builder gone() {
    return Answer.newBuilder().setSnapshotIsGone(Question.Plain.getDefaultInstance());
  }

  private long take() {
    long index = parts.table().appliedIndex();
    if (!held.containsKey(index)) {
      if (held.size() == MOST_HELD) {
        drop(held.firstEntry().getKey());
      }
      hold(index, parts.table().snapshot());
    }
    return index;
  }

  private void keep(long index) {
    Held found = held.get(index);
    if (found != null) {
      hold(index, found.snapshot());
    }
  }

  private void hold(long index, Snapshot snapshot) {
    var kept = new Held(snapshot, parts.loop().nanoTime());
    held.putLast(index, kept);
    parts
        .loop()
        .after(
            LIFETIME.toNanos(),
            () -> {
              if (kept.equals(held.get(index))) {
                drop(index);
              }
            });
  }

  private void drop(long index) {
    Held dropped = held.remove(index);
    if (dropped != null) {
      dropped.snapshot().close();
    }
  }
}
