package io.tenure.host.calls;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.host.turn.Changes;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.SocketOutput;
import io.tenure.wire.Call;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.ListedStep;
import io.tenure.wire.MessageId;
import io.tenure.wire.Methods;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.PreparedCommit;
import io.tenure.wire.Reply;
import io.tenure.wire.Signal;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Transaction;
import io.tenure.wire.TransactionId;
import io.tenure.wire.TransactionState;
import io.tenure.wire.TurnAge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * An object as the callee of transactions: its lock, its steps and its promise to the root.
 *
 * <p>While it is locked, only the calls of that transaction run, so its stored state stays as the
 * steps found it. It writes only into the turns that it is given, which the runner commits.
 */
public final class Participant {
  private static final long INQUIRY_NANOS = Duration.ofMillis(200).toNanos();

  /** An unprepared lock gives way to waiting calls once its root has been silent for so long. */
  private static final long LONGEST_SILENCE_NANOS = Duration.ofSeconds(6).toNanos();

  /** If the object is still prepared after so long, its shard has some host take it up. */
  private static final long WAKE_MILLIS = 3_000;

  /** Each part includes that of the steps below it. */
  private record Step(MessageId id, Changes changes, boolean isMarked, boolean mayChangeFields) {}

  private static final class Lock {
    final TransactionId transaction;
    final TurnAge age;

    /** Each builds on the one before. A call that builds on an earlier one drops those above. */
    final List<Step> steps = new ArrayList<>(1);

    /** The stored head of the outbox, or null. It is kept so that preparing needs no load. */
    ByteString outboxHead;

    /** Null until it is prepared. */
    PreparedCommit prepared;

    /** The commit in that. */
    Commit promised;

    /** Those of the prepared step. Like any others they are not stored. */
    List<SocketOutput> socketOutputs = List.of();

    long heardNanos;

    /** Null unless the root is being asked. */
    Exchange inquiry;

    Lock(TransactionId transaction, TurnAge age) {
      this.transaction = transaction;
      this.age = age;
    }
  }

  private final CallingObject activation;
  private final Context context;

  /** Null while the object is free. */
  private Lock lock;

  public Participant(CallingObject activation) {
    this.activation = activation;
    this.context = activation.tenancy().context();
  }

  public boolean isLocked() {
    return lock != null;
  }

  public boolean isPrepared() {
    return lock != null && lock.prepared != null;
  }

  /** What the object has promised to apply. It is empty unless the object is prepared. */
  public Commit preparedCommit() {
    return isPrepared() ? lock.promised : Commit.EMPTY;
  }

  /** The transaction that holds the lock. */
  public TransactionId holder() {
    return lock.transaction;
  }

  public TurnAge holdersAge() {
    return lock.age;
  }

  /** Roughly how much memory it takes. Steps share their values. */
  public int bytes() {
    if (isPrepared()) {
      return lock.prepared.getSerializedSize();
    }
    return lock == null ? 0 : (int) lock.steps.getLast().changes.bytes();
  }

  /** Whether the call builds on a step that is no longer here. */
  public boolean hasLostStepOf(Transaction transaction) {
    MessageId listed = listedStepIn(transaction);
    return listed != null && indexOf(transaction.getId(), listed) < 0;
  }

  /**
   * Has the turn start from the step that the call lists, which must not have been lost.
   *
   * @throws TurnState.NotLoaded if a row has to be fetched first
   */
  public void beginCall(Transaction transaction, Turn turn, boolean mayWrite) {
    turn.runAsStep();
    if (mayWrite) {
      var _ = turn.get(StateKeys.OUTBOX_HEAD);
    }
    if (isHeldBy(transaction.getId())) {
      keepSteps(indexOf(transaction.getId(), listedStepIn(transaction)) + 1);
    }
    if (lock != null) {
      turn.adopt(lock.steps.getLast().changes);
    }
  }

  /**
   * Locks the object, and keeps the changes of a turn that {@link #beginCall} has begun. They must
   * fit one commit.
   */
  public ListedStep addStep(ObjectOrigin origin, Turn turn) {
    // At the commit, a later call's event would pass for that of this call's deletion.
    turn.numberSilentDeletion();
    Changes changes = turn.changes();
    if (lock == null) {
      lock(new Lock(origin.getTransaction().getId(), origin.getAge()));
      lock.outboxHead = turn.get(StateKeys.OUTBOX_HEAD);
    }
    assert isHeldBy(origin.getTransaction().getId()) && !isPrepared();
    Step below = lock.steps.isEmpty() ? null : lock.steps.getLast();
    var step =
        new Step(
            activation.nextId(),
            changes,
            turn.hasChanged() || (below != null && below.isMarked),
            turn.mayHaveChangedFields() || (below != null && below.mayChangeFields));
    lock.steps.add(step);
    lock.heardNanos = context.nanoTime();
    return ListedStep.newBuilder()
        .setObject(activation.object())
        .setStep(step.id)
        .setBytes((int) changes.countedBytes())
        .setIsUnmarked(!step.isMarked)
        .setMayHaveChangedFields(step.mayChangeFields)
        .build();
  }

  /** Whether the object has been locked ever since it made the step that a check names. */
  public boolean hasStep(Signal check) {
    return indexOf(check.getTransaction(), check.getStep()) >= 0;
  }

  /** Writes the promise into the turn, and returns the vote that is due once that is durable. */
  public TransactionState prepare(Signal request, Turn turn) {
    if (isHeldBy(request.getTransaction()) && isPrepared()) {
      return TransactionState.TRANSACTION_PREPARED;
    }
    int index = indexOf(request.getTransaction(), request.getStep());
    if (index < 0) {
      return TransactionState.TRANSACTION_ABORTED;
    }
    keepSteps(index + 1);
    Changes changes = lock.steps.getLast().changes;
    // A kept instance may have changed its fields, and so has to hear the verdict.
    if (changes.isEmpty() && !activation.type().instanceLife().isKept()) {
      unlock();
      return TransactionState.TRANSACTION_UNCHANGED;
    }
    lock.promised = finished(changes);
    lock.prepared =
        PreparedCommit.newBuilder()
            .setTransaction(lock.transaction)
            .setCommit(lock.promised.toByteString())
            .addAllCleanup(askForWakeUp(turn))
            .build();
    lock.socketOutputs = changes.socketOutputs();
    lock.steps.clear();
    TransactionRows.put(turn, lock.prepared);
    return TransactionState.TRANSACTION_PREPARED;
  }

  /** Turns the messages and effects into rows, so that nothing is left to do or check later. */
  private Commit finished(Changes changes) {
    if (changes.posted().isEmpty()) {
      return changes.toCommit();
    }
    Turn scratch = Turn.onEmptyState();
    scratch.adopt(changes);
    if (lock.outboxHead != null) {
      scratch.put(StateKeys.OUTBOX_HEAD, lock.outboxHead);
    }
    activation.appendToOutbox(scratch);
    return scratch.changes().toCommit();
  }

  /**
   * If both hosts were lost, nobody might ever call either object again, and the commit's alarms
   * and messages would never start. So the outbox's wake-up is set, unless it is already. Returns
   * the writes that take it back.
   */
  private List<Entry> askForWakeUp(Turn turn) {
    Entry.Builder before = Entry.newBuilder().setKey(StateKeys.OUTBOX_HEAD);
    if (lock.outboxHead != null) {
      before.setValue(lock.outboxHead);
    }
    turn.put(StateKeys.OUTBOX_HEAD, before.getValue());
    OutboxHead head = new OutboxRows(turn).head();
    if (head.getWakeMillis() == 0) {
      long wakeMillis = activation.shardMillis() + WAKE_MILLIS;
      turn.put(
          StateKeys.OUTBOX_HEAD, head.toBuilder().setWakeMillis(wakeMillis).build().toByteString());
    }
    return List.of(before.build());
  }

  /**
   * Unlocks, if the verdict is for the holder. A prepared commit is written into the turn, or
   * dropped.
   */
  public void resolve(Signal verdict, Turn turn) {
    if (!isHeldBy(verdict.getTransaction())) {
      return;
    }
    PreparedCommit prepared = lock.prepared;
    if (prepared == null) {
      dropSteps();
      return;
    }
    if (verdict.getIsCommitted()) {
      turn.adopt(Changes.of(prepared.getCleanupList(), lock.promised, lock.socketOutputs));
    } else {
      turn.adopt(Changes.of(prepared.getCleanupList(), Commit.EMPTY, List.of()));
      activation.discardInstance();
    }
    TransactionRows.delete(turn, prepared);
    unlock();
  }

  /** Gives up a lock that is not prepared. The root finds out when it next needs a step. */
  public void dropSteps() {
    assert !isPrepared();
    keepSteps(0);
  }

  void recover(PreparedCommit prepared, Commit promised) {
    lock(new Lock(prepared.getTransaction(), TurnAge.getDefaultInstance()));
    lock.prepared = prepared;
    lock.promised = promised;
    inquire(lock);
  }

  private void keepSteps(int count) {
    if (count < lock.steps.size()) {
      lock.steps.subList(count, lock.steps.size()).clear();
      // Its plain fields may hold what the dropped steps wrote.
      activation.discardInstance();
    }
    if (count == 0) {
      unlock();
    }
  }

  private void lock(Lock taken) {
    lock = taken;
    context.loop().after(INQUIRY_NANOS, () -> watch(taken));
  }

  private void unlock() {
    if (lock.inquiry != null) {
      lock.inquiry.cancel();
    }
    lock.steps.clear();
    lock.prepared = null;
    lock = null;
  }

  private void watch(Lock watched) {
    if (!watched.equals(lock) || activation.isClosed()) {
      return;
    }
    boolean isRootSilent = context.nanoTime() - lock.heardNanos > LONGEST_SILENCE_NANOS;
    if (!isPrepared() && isRootSilent && activation.hasCalls()) {
      takeVerdict(watched, /* isCommitted= */ false);
    } else if (lock.inquiry == null) {
      inquire(watched);
    }
    context.loop().after(INQUIRY_NANOS, () -> watch(watched));
  }

  private void inquire(Lock held) {
    Signal.Builder question = Signal.newBuilder().setTransaction(held.transaction);
    Call.Builder call =
        Exchange.signal(activation, held.transaction.getRoot(), Methods.INQUIRE, question);
    activation.tenancy().messaging().inquiries.increment();
    held.inquiry =
        new Exchange(
            activation, call, Exchange.NO_TIMEOUT, Exchange::isOk, reply -> heard(held, reply));
    held.inquiry.start();
  }

  private void heard(Lock held, Reply reply) {
    held.inquiry = null;
    held.heardNanos = context.nanoTime();
    switch (reply.getTransactionState()) {
      case TRANSACTION_COMMITTED -> takeVerdict(held, /* isCommitted= */ true);
      case TRANSACTION_ABORTED -> takeVerdict(held, /* isCommitted= */ false);
      default -> {}
    }
  }

  /** It goes the same way as one that the root sends. */
  private void takeVerdict(Lock held, boolean isCommitted) {
    Signal.Builder verdict =
        Signal.newBuilder().setTransaction(held.transaction).setIsCommitted(isCommitted);
    Call call = Exchange.signal(activation, activation.object(), Methods.VERDICT, verdict).build();
    activation.enqueueSignal(call);
  }

  private boolean isHeldBy(TransactionId transaction) {
    return lock != null && lock.transaction.equals(transaction);
  }

  /** Returns -1 if the step is not here. */
  private int indexOf(TransactionId transaction, MessageId step) {
    int count = isHeldBy(transaction) ? lock.steps.size() : 0;
    for (int i = 0; i < count; i++) {
      if (lock.steps.get(i).id.equals(step)) {
        return i;
      }
    }
    return -1;
  }

  /** Null if the transaction has no step in this object. */
  private MessageId listedStepIn(Transaction transaction) {
    for (ListedStep step : transaction.getProgress().getStepsList()) {
      if (step.getObject().equals(activation.object())) {
        return step.getStep();
      }
    }
    return null;
  }
}
