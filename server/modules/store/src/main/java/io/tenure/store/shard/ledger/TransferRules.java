package io.tenure.store.shard.ledger;

import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.store.shard.keys.KeyClockKeeper;
import io.tenure.store.shard.keys.KeyClockLag;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.ArrivalRecord;
import io.tenure.wire.ArrivalStatus;
import io.tenure.wire.DepartureRecord;
import io.tenure.wire.DepartureRecord.Step;
import io.tenure.wire.KeyClock;
import io.tenure.wire.Lease;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Shares;
import io.tenure.wire.SweptRows;
import io.tenure.wire.TransferCommand;
import io.tenure.wire.TransferOrder;
import io.tenure.wire.TransferPiece;
import io.tenure.wire.TransferState;
import io.tenure.wire.TransferVerdict;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * What the log's commands for transfers of shares do, in the source and in the target. No rule
 * reads a clock.
 *
 * <p>A transfer takes all that the source has in some shares, and merges it into the target, which
 * may be serving other names of the same shares. The source copies the rows while their objects
 * still run. Then it has the shares' heirs let go, freezes the shares, waits for the last leases to
 * be released, copies the rest, and logs {@code COMMITTED}. That entry is the one commit point:
 * before it the source may abort, and after it never.
 *
 * <p>The target marks each arriving lease with the transfer's id, and hides those objects. It opens
 * or discards them only on the source's verdict. Neither the commit nor the verdict touches a row,
 * so each is one small entry. Rows that no longer count are deleted afterwards, by a {@code Sweep},
 * and the shard takes part in no other transfer until that has ended.
 *
 * <p>Ids rise over the whole cluster, and a shard ignores any that is not above those it has seen.
 * Transfers that one map orders have the same id, so a lease's mark must never leave its shard.
 * {@code testing/models/transfer.pml} checks these rules.
 */
public final class TransferRules {
  /** The state with the shares that it concerns, so that other threads see both change together. */
  private record Version(long number, TransferState state, BitSet shares) {
    static Version of(long number, TransferState state) {
      return new Version(
          number,
          state,
          state.hasDeparture()
              ? ShareTables.bits(state.getDeparture().getOrder().getShares())
              : ShareTables.sharesIn(state.getArrival().getLineageList()));
    }

    boolean concerns(String object) {
      return shares.get(Shares.of(object));
    }
  }

  private final Table table;
  private final Ledger ledger;
  private final ArrivingRows arriving;
  private volatile Version present = Version.of(0, TransferState.getDefaultInstance());

  /** The table shows every arrival up to this one as opened, or as swept away. */
  private volatile long lastEndedArrival;

  private long heardCommitted;

  /** The objects whose leases kept the last piece from being taken. */
  private List<String> inTheWay = List.of();

  TransferRules(Table table, Ledger ledger) {
    this.table = table;
    this.ledger = ledger;
    this.arriving = new ArrivingRows(table, ledger);
    use(Records.parse(TransferState.parser(), table.get(Rows.transferState())));
    committed();
  }

  public TransferState state() {
    return present.state();
  }

  /** Whether the object is in a share of a transfer that the source may yet commit or abort. */
  boolean isLeaving(String object) {
    Step step = state().getDeparture().getStep();
    return state().hasDeparture()
        && (step == Step.COPYING || step == Step.CLOSING || step == Step.FROZEN)
        && present.concerns(object);
  }

  public boolean isClosingOrFrozen(String object) {
    Step step = state().getDeparture().getStep();
    return (step == Step.CLOSING || step == Step.FROZEN) && present.concerns(object);
  }

  private boolean isFrozen(String object) {
    return state().getDeparture().getStep() == Step.FROZEN && present.concerns(object);
  }

  /** Whether the lease came with a transfer that has not opened. */
  boolean isArriving(Lease lease) {
    return isArriving(lease, state());
  }

  public static boolean isArriving(Lease lease, TransferState state) {
    return lease.getArrival() != 0 && lease.getArrival() == state.getArrival().getTransfer();
  }

  /** A leader has heard that the source has committed this transfer. No rule depends on that. */
  public void noteCommitted(long transfer) {
    heardCommitted = transfer;
  }

  /** Whether this is an arriving object that has commits, and that is certain to be opened. */
  public boolean isAboutToOpen(Lease lease) {
    return isArriving(lease)
        && lease.getArrival() == heardCommitted
        && state().getArrival().getStep() == ArrivalRecord.Step.COMPLETE
        && lease.getSequence() > 0;
  }

  /** Whether no host may be granted this lease. */
  boolean blocks(String object, Lease lease) {
    return isArriving(lease) || isFrozen(object);
  }

  /** To whoever asks, an arriving object looks like one that is arriving in a move of its own. */
  public Lease shown(Lease lease) {
    if (!isArriving(lease)) {
      return lease;
    }
    // Its events may not be here yet, and a replica declines to read events that it lacks.
    return lease.toBuilder()
        .setIncomingPieces(1)
        .setMovedTo(lease.getReplacedMovedTo())
        .clearLastEvent()
        .clearIsSecondCopy()
        .build();
  }

  /**
   * Says which objects a scan of an index must pass over. Call this on the loop, between two log
   * entries, before the scan begins. Any thread may use the result.
   *
   * <p>A scan sees its index as of one commit, while later entries are applied. So once a transfer
   * has taken a step, a row counts only if its object's lease still bears it out.
   */
  public Predicate<String> hiddenFromScan() {
    Version atStart = present;
    return object -> {
      boolean mayBeCopy = atStart.state().hasArrival() && atStart.concerns(object);
      return ledger.shares.isGone(object)
          || ((mayBeCopy || present.number() != atStart.number()) && !hasOpenLease(object));
    };
  }

  private boolean hasOpenLease(String object) {
    // This is read first. A lease that an ended arrival has left in the table was opened.
    long ended = lastEndedArrival;
    Lease lease = ledger.leases.readPastTheCache(object);
    return lease.getSequence() > 0 && lease.getArrival() <= ended;
  }

  /** To be called once the table has committed an entry. */
  void committed() {
    lastEndedArrival =
        state().hasArrival() ? state().getArrival().getTransfer() - 1 : state().getLastArrival();
  }

  /** The transfer whose rows are being deleted here, or 0. */
  public long sweptTransfer() {
    if (state().getDeparture().getStep() == Step.SWEEPING) {
      return state().getDeparture().getOrder().getId();
    }
    ArrivalRecord arrival = state().getArrival();
    return arrival.getStep() == ArrivalRecord.Step.SWEEPING ? arrival.getTransfer() : 0;
  }

  public BitSet shares() {
    return (BitSet) present.shares().clone();
  }

  /** Their holders have to release them before the arrival can go on. */
  public List<String> takeObjectsInTheWay() {
    List<String> taken = inTheWay;
    inTheWay = List.of();
    return taken;
  }

  /** Takes the id of the shard whose log this is. */
  public void apply(int shard, TransferCommand command) {
    switch (command.getKindCase()) {
      case STEP -> take(shard, command.getStep());
      case PIECE -> add(shard, command.getPiece());
      case VERDICT -> settle(shard, command.getVerdict());
      case SWEPT -> sweep(command.getSwept());
      case EARLIER_AUDITED_ARRIVAL ->
          save(state().toBuilder().setEarlierAuditedArrival(command.getEarlierAuditedArrival()));
      case AUDITED_ARRIVAL ->
          save(state().toBuilder().setAuditedArrival(command.getAuditedArrival()));
      case KIND_NOT_SET -> throw new IllegalStateException("a transfer of a later version");
    }
  }

  public boolean isIdle() {
    return state().getPartCase() == TransferState.PartCase.PART_NOT_SET;
  }

  private void take(int shard, DepartureRecord next) {
    DepartureRecord record = state().getDeparture();
    long id = next.getOrder().getId();
    if (next.getStep() == Step.COPYING && isIdle() && id > state().getLastBegun()) {
      begin(shard, next.getOrder());
    } else if (state().hasDeparture()
        && id == record.getOrder().getId()
        && follows(next.getStep(), record.getStep())) {
      advanceTo(next.getStep(), record.getOrder());
    }
  }

  private void begin(int shard, TransferOrder order) {
    BitSet shares = ShareTables.bits(order.getShares());
    shares.and(ShareTables.kept(ledger.shares.table()));
    TransferState.Builder next = state().toBuilder().setLastBegun(order.getId());
    if (shares.isEmpty() || order.getToShard() == shard) {
      next.setLastEnded(order.getId());
    } else {
      next.getDepartureBuilder().setOrder(order.toBuilder().setShares(ShareTables.bytes(shares)));
    }
    save(next);
  }

  private boolean follows(Step next, Step step) {
    return switch (step) {
      case COPYING -> next == Step.CLOSING || next == Step.ABORTED;
      case CLOSING -> (next == Step.FROZEN && !hasHeir()) || next == Step.ABORTED;
      case FROZEN -> next == Step.COMMITTED || next == Step.ABORTED;
      case COMMITTED -> next == Step.SWEEPING;
      case ABORTED -> next == Step.FINISHED;
      default -> false;
    };
  }

  /** An heir may run an object of which the log shows nothing, on state that it read earlier. */
  public boolean hasHeir() {
    return present.shares().stream().anyMatch(share -> ledger.heirs.heirOf(share) != null);
  }

  private void advanceTo(Step step, TransferOrder order) {
    TransferState.Builder next = state().toBuilder();
    next.getDepartureBuilder().setStep(step);
    switch (step) {
      case COMMITTED -> {
        ledger.shares.depart(order.getToShard(), shares());
        next.setLastCommitted(order.getId());
      }
      case SWEEPING -> next.setLastEnded(order.getId());
      case FINISHED -> next.setLastEnded(order.getId()).clearDeparture();
      default -> {}
    }
    save(next);
  }

  private void add(int shard, TransferPiece piece) {
    ArrivalRecord arrival = state().getArrival();
    if (piece.getNumber() == 1) {
      beginArrival(shard, piece);
    } else if (state().hasArrival()
        && arrival.getTransfer() == piece.getTransfer()
        && arrival.getStep() == ArrivalRecord.Step.ARRIVING
        && piece.getNumber() == arrival.getPieces() + 1
        && !hasHeir()) {
      inTheWay = arriving.findObjectsInTheWay(piece);
      if (inTheWay.isEmpty()) {
        adoptRefusals(piece);
        arriving.add(piece, KeyClockLag.behindAnotherShard(arrival.getClockLeadMillis()));
        TransferState.Builder next = state().toBuilder();
        next.getArrivalBuilder()
            .setPieces(piece.getNumber())
            .setStep(piece.getIsLast() ? ArrivalRecord.Step.COMPLETE : ArrivalRecord.Step.ARRIVING);
        save(next);
      }
    }
  }

  private void beginArrival(int shard, TransferPiece first) {
    // A new shard cannot file any keys until its first leader has set its clock.
    if (!isIdle()
        || first.getTransfer() <= state().getLastArrival()
        || ledger.keys.clock().getNowMillis() == 0
        || !ShareTables.mayAccept(shard, ledger.shares.table(), first.getLineageList())) {
      return;
    }
    long sourceMillis = adoptRefusals(first).getNowMillis();
    long leadMillis = sourceMillis == 0 ? 0 : leadMillisOver(sourceMillis);
    ArrivalRecord.Builder arrival =
        ArrivalRecord.newBuilder()
            .setTransfer(first.getTransfer())
            .setFromShard(first.getFromShard())
            .addAllLineage(first.getLineageList())
            .setPieces(1)
            .setClockLeadMillis(leadMillis);
    save(state().toBuilder().setLastArrival(first.getTransfer()).setArrival(arrival));
  }

  /** Key clocks move in steps, so one that seems only a little behind may not be behind at all. */
  private long leadMillisOver(long sourceMillis) {
    KeyClock own = ledger.keys.clock();
    return Math.clamp(
        0L, own.getNowMillis() - sourceMillis, KeyClockKeeper.latestNextMillis(own) - sourceMillis);
  }

  /** A key that the source has forgotten must be refused here too. */
  private KeyClock adoptRefusals(TransferPiece piece) {
    KeyClock theirs = Records.parse(KeyClock.parser(), piece.getKeyClock());
    ledger.keys.adoptRefusals(theirs);
    return theirs;
  }

  private void settle(int shard, TransferVerdict verdict) {
    ArrivalRecord arrival = state().getArrival();
    boolean isAwaited = state().hasArrival() && arrival.getTransfer() == verdict.getTransfer();
    // Noting the id refuses a first piece that is still on its way.
    TransferState.Builder next =
        state().toBuilder()
            .setLastArrival(Math.max(state().getLastArrival(), verdict.getTransfer()));
    if (isAwaited && !verdict.getIsCommitted()) {
      next.getArrivalBuilder().setStep(ArrivalRecord.Step.SWEEPING);
    } else if (isAwaited && arrival.getStep() == ArrivalRecord.Step.COMPLETE) {
      ledger.shares.arrive(shard, arrival.getLineageList());
      ledger.alarms.searchAfresh();
      next.clearArrival();
    }
    save(next);
  }

  /** What the target tells the source about one of its transfers. */
  public ArrivalStatus statusOf(long transfer) {
    ArrivalRecord arrival = state().getArrival();
    boolean isPending =
        arrival.getTransfer() == transfer && arrival.getStep() != ArrivalRecord.Step.SWEEPING;
    return ArrivalStatus.newBuilder()
        .setTransfer(isPending ? transfer : state().getLastArrival())
        .setPieces(isPending ? arrival.getPieces() : 0)
        .build();
  }

  private void sweep(SweptRows rows) {
    if (rows.getTransfer() != sweptTransfer() || rows.getNumber() != state().getSweeps() + 1) {
      return;
    }
    rows.getKeysList().forEach(key -> arriving.remove(key.toByteArray()));
    TransferState.Builder next = state().toBuilder();
    save(rows.getIsLast() ? next.clearPart().clearSweeps() : next.setSweeps(rows.getNumber()));
  }

  private void save(TransferState.Builder next) {
    use(next.build());
    table.put(Rows.transferState(), state().toByteArray());
  }

  private void use(TransferState state) {
    present = Version.of(present.number() + 1, state);
    ledger.shares.setProgress(state.getLastEnded(), !isIdle());
    Step step = state.getDeparture().getStep();
    BitSet open = ShareTables.kept(ledger.shares.table());
    if (state.hasArrival() || step == Step.CLOSING || step == Step.FROZEN) {
      open.andNot(present.shares());
    }
    ledger.heirs.setOpen(open);
  }
}
