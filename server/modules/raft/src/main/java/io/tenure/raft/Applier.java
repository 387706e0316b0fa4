package io.tenure.raft;

import io.tenure.group.Machine;
import io.tenure.kv.RocksTable;
import io.tenure.loop.Drain;
import io.tenure.loop.EndOfPass;
import io.tenure.raft.core.Checkpoint;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Listener;
import io.tenure.raft.core.Position;
import io.tenure.raft.core.Voters;
import io.tenure.raft.log.EntryLog;
import io.tenure.raft.snapshot.CheckpointFiles;
import io.tenure.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Owns a replica's table, and feeds its machine what Raft has decided. Its methods only queue work,
 * which the machine's loop does in the order given.
 */
final class Applier implements Listener, AutoCloseable {
  /** Messages, timers and other groups' commits get their turns, however long a replay is. */
  private static final long TURN_NANOS = 200_000;

  private interface Work {
    void run() throws IOException;
  }

  /** It is done once the entries up to this index have been applied. */
  private record Step(long index, Work work) {}

  private final Engine engine;
  private final ReplicaContext context;
  private final CommittedLog committed;
  private final Queue<Step> steps = new ConcurrentLinkedQueue<>();
  private final Drain drain;
  private final EndOfPass nextTurn;
  private final ApplyPace pace;
  private final Path tableFolder;

  private volatile RocksTable table;
  private volatile String leader = "";

  /** The last entry that the table has. At a start, it may be ahead of the next. */
  private volatile long appliedIndex;

  /** The last entry that has come by, whether it was applied, skipped, or Raft's own. */
  private volatile long passedIndex;

  // Only the machine's loop uses these, once it has begun.
  private long passedTerm;
  private Voters voters = Voters.NONE;
  private long leaderTerm;

  Applier(Engine engine, EntryLog log) {
    this.engine = engine;
    this.context = engine.context;
    this.committed = new CommittedLog(log);
    this.drain =
        new Drain(
            context.runner()::execute,
            () -> {
              takeATurn();
              return false;
            });
    this.nextTurn = context.runner().afterOthers(this::takeATurn);
    this.pace = new ApplyPace(context.loop(), drain::schedule);
    this.tableFolder = context.folder().resolve("table");
    openTable();
  }

  /** Brings the table up to the replica's checkpoint, and starts the machine. It waits for both. */
  void start(Checkpoint checkpoint, Path folder) throws IOException {
    if (appliedIndex < checkpoint.index()) {
      CheckpointFiles.verify(context.shared().rocks(), folder, checkpoint);
      replaceTable(folder);
    }
    skipTo(checkpoint);
    inTurn(this::startMachine);
    context.runner().awaitTasks();
  }

  RocksTable table() {
    return table;
  }

  /** As the machine has been told. */
  String leader() {
    return leader;
  }

  long appliedIndex() {
    return appliedIndex;
  }

  long passedIndex() {
    return passedIndex;
  }

  long heldBytes() {
    return committed.heldBytes();
  }

  void freeMemory() {
    committed.freeMemory();
  }

  @Override
  public void committed(long lastIndex, List<Entry> inMemory) {
    committed.extendTo(lastIndex, inMemory);
    pace.committed(committed.heldBytes());
  }

  @Override
  public void leaderChanged(String node, long term) {
    pace.follows(!node.isEmpty() && !node.equals(context.shared().node()));
    inTurn(() -> tellLeader(node, term));
  }

  /** Passes on a table that has reached a checkpoint, which can then be made of it. */
  void prepareCheckpoint(BiConsumer<RocksTable, Checkpoint> then) {
    inTurn(
        () -> {
          if (table.appliedIndex() < passedIndex) {
            table.commit(passedIndex); // The last entries were Raft's, which no machine sees.
            appliedIndex = passedIndex;
          }
          then.accept(table, new Checkpoint(new Position(passedTerm, passedIndex), voters));
        });
  }

  /** The checkpoint has come from a download, which has just checked it. */
  void install(Checkpoint checkpoint, Path folder, Runnable then) {
    inTurn(
        () -> {
          if (appliedIndex < checkpoint.index()) {
            context.runner().dropMachine();
            replaceTable(folder);
            startMachine();
            tellLeader(leader, leaderTerm);
          }
          skipTo(checkpoint);
          then.run();
        });
  }

  /** The machine must have stopped. */
  @Override
  public void close() {
    table.close();
  }

  private void inTurn(Work work) {
    steps.add(new Step(committed.lastIndex(), work));
    drain.schedule();
  }

  /** After a failure, the next start resumes from the table. */
  private void takeATurn() {
    long begunNanos = engine.nanoTime();
    try {
      while (!engine.latch.isBlown() && tryToStep()) {
        if (engine.nanoTime() - begunNanos > TURN_NANOS) {
          if (!pace.isUrgent(committed.heldBytes())) {
            context.runner().giveWay();
          }
          nextTurn.request();
          return;
        }
      }
    } catch (Throwable thrown) {
      engine.latch.blow(thrown);
    }
  }

  private boolean tryToStep() throws IOException {
    // In this order, so that no step is missed that was queued before those entries.
    long lastIndex = committed.lastIndex();
    Step step = steps.peek();
    if (step != null && step.index <= passedIndex) {
      steps.remove().work.run();
    } else if (passedIndex < lastIndex) {
      pass(committed.take(passedIndex + 1));
      if (passedIndex == lastIndex) {
        engine.checkpointer.beginIfDue();
      }
    } else {
      return false;
    }
    return true;
  }

  private void pass(Entry entry) {
    engine.proposals.applied(entry.index());
    if (entry.namesVoters()) {
      voters = entry.voters();
    } else {
      engine.checkpointer.applied(entry.data().size());
      if (entry.index() > appliedIndex) {
        context.shared().memory().applying().run(entry.data().size(), () -> apply(entry));
      }
    }
    passedTerm = entry.term();
    passedIndex = entry.index();
  }

  private void apply(Entry entry) {
    callMachine(
        machine -> {
          machine.apply(entry.index(), entry.data());
          appliedIndex = entry.index();
        });
  }

  private void skipTo(Checkpoint checkpoint) {
    voters = checkpoint.voters();
    passedTerm = checkpoint.end().term();
    passedIndex = checkpoint.index();
  }

  private void tellLeader(String node, long term) {
    if (node.equals(context.shared().node())) {
      engine.proposals.open(term);
    } else {
      engine.proposals.shut(term);
    }
    leader = node;
    leaderTerm = term;
    callMachine(machine -> machine.leaderChanged(node, term));
  }

  private void callMachine(Consumer<Machine> action) {
    context.runner().call(engine.latch, action);
  }

  private void startMachine() {
    String node = context.shared().node();
    var outbox = context.shared().outboxes().apply(Address.replica(node, context.group()));
    context
        .runner()
        .start(
            engine.latch,
            loop ->
                context
                    .machines()
                    .create(
                        new Machine.Parts(
                            context.group(), node, table, engine.proposals, loop, outbox)));
  }

  private void replaceTable(Path checkpoint) throws IOException {
    table.close();
    CheckpointFiles.restore(checkpoint, tableFolder);
    openTable();
    context.checkpointsInstalled().incrementAndGet();
  }

  private void openTable() {
    table = RocksTable.open(context.shared().rocks(), tableFolder);
    appliedIndex = table.appliedIndex();
  }
}
