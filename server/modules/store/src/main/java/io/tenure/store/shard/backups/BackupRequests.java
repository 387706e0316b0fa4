package io.tenure.store.shard.backups;

import io.tenure.group.Leadership;
import io.tenure.group.Machine;
import io.tenure.kv.Table;
import io.tenure.loop.Loop;
import io.tenure.store.export.HeldSnapshots;
import io.tenure.store.shard.leading.ProposalBatcher;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.ledger.ObjectImporter;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Command;
import io.tenure.wire.Imported;
import io.tenure.wire.Question;
import io.tenure.wire.SnapshotOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A shard's part in backups and restores.
 *
 * <p>Shards take their snapshots at slightly different moments. If a message between two objects
 * were sent after the sender's snapshot and applied before the receiver's, or applied after the
 * receiver's and acknowledged before the sender's, a restore would double or lose it. So from its
 * own snapshot until it hears that all shards have theirs, a leader has its hosts <em>hold</em>
 * messages and answers to other objects. It says so in the result of every batch, and no output
 * leaves a host before the result of the batch that it depends on. Clients are served as usual.
 *
 * <p>The hold lives only in the leader's memory. If it lapses or the leader changes, the backup
 * learns that when it releases the hold, and takes new snapshots.
 */
public final class BackupRequests {
  /** A backup that dies must not stop messages for long. */
  public static final Duration LONGEST_HOLD = Duration.ofSeconds(5);

  private final Table table;
  private final Loop loop;
  private final Leadership leadership;
  private final Ledger ledger;
  private final ProposalBatcher batcher;
  private final HeldSnapshots snapshots;

  /** From the entry that is being applied. */
  private final List<SnapshotOrder> orders = new ArrayList<>(0);

  /** The snapshots for which messages are being held. */
  private final Set<Long> holds = new HashSet<>();

  public BackupRequests(
      Machine.Parts parts, Leadership leadership, Ledger ledger, ProposalBatcher batcher) {
    this.table = parts.table();
    this.loop = parts.loop();
    this.leadership = leadership;
    this.ledger = ledger;
    this.batcher = batcher;
    this.snapshots = new HeldSnapshots(parts, leadership, new ObjectExporter());
  }

  public static boolean includes(Question question) {
    return question.hasSnapshot()
        || question.hasReleaseMessages()
        || question.hasReadSnapshot()
        || question.hasImportPage();
  }

  public void consider(Address asker, Question question) {
    snapshots.keepIfAsked(question);
    if (question.hasReadSnapshot()) {
      snapshots.read(asker, question);
    } else if (!leadership.leads()) {
      leadership.decline(asker, question);
    } else if (question.hasSnapshot()) {
      batcher.add(Command.newBuilder().setSnapshot(HeldSnapshots.orderOf(asker, question)));
    } else if (question.hasReleaseMessages()) {
      // A successor, of whom this replica may not have heard, would not be holding anything.
      batcher.afterNextEntry(() -> release(asker, question));
    } else {
      proposeImport(asker, question);
    }
  }

  private void release(Address asker, Question question) {
    boolean wereHeld = holds.remove(question.getReleaseMessages());
    leadership.answer(asker, question.getId(), Answer.newBuilder().setMessagesWereHeld(wereHeld));
  }

  private void proposeImport(Address asker, Question question) {
    Optional<String> objection = ObjectImporter.objectionTo(question.getImportPage());
    if (objection.isPresent()) {
      leadership.answer(asker, question.getId(), Answer.newBuilder().setRefusal(objection.get()));
    } else {
      batcher.add(
          Command.newBuilder()
              .setHost(asker.node())
              .setQuestion(question.getId())
              .setImportPage(question.getImportPage()));
    }
  }

  /** Returns how a leader answers, once the entry has been committed to the table. */
  public Runnable applyImport(Command command) {
    Answer.Builder answer = Answer.newBuilder();
    // Every write needs a tenancy, so a page that arrives late can overwrite none.
    if (ledger.tenancies.last() > 0) {
      answer.setRefusal("this shard has begun to serve");
    } else {
      ledger.importer.add(command.getImportPage());
      ledger.history.forgetCommand();
      answer.setImported(Imported.getDefaultInstance());
    }
    Address asker = Address.backupRelay(command.getHost());
    return () -> leadership.answer(asker, command.getQuestion(), answer);
  }

  /** The order takes effect at the end of its entry. */
  public void applyOrder(SnapshotOrder order) {
    orders.add(order);
  }

  /** To be called once the table has committed an entry, and before any host hears of that. */
  public void entryApplied() {
    if (orders.isEmpty()) {
      return;
    }
    long index = table.appliedIndex();
    if (leadership.leads()
        && orders.stream().anyMatch(order -> order.getAction() == SnapshotOrder.Action.TAKE)) {
      holds.add(index);
      loop.after(LONGEST_HOLD.toNanos(), () -> holds.remove(index));
    }
    long committed = ledger.transfers.state().getLastCommitted();
    snapshots.follow(orders, Answer.newBuilder().setCommittedTransfer(committed).build());
    orders.clear();
  }

  public boolean holdsMessages() {
    return !holds.isEmpty();
  }

  public void leaderChanged() {
    holds.clear();
  }

  public boolean holdsSnapshot() {
    return snapshots.holdsAny();
  }
}
