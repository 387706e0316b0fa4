package io.tenure.store.shard.ledger;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.legacy.EarlierFormats;
import io.tenure.legacy.OldCommits;
import io.tenure.store.shard.keys.KeyClockLag;
import io.tenure.store.shard.leases.Heirs;
import io.tenure.store.shard.leases.Leases;
import io.tenure.store.shard.leases.OpenLease;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Commit;
import io.tenure.wire.Lease;
import io.tenure.wire.LeaseOrBuilder;
import io.tenure.wire.MoveCommand;
import io.tenure.wire.MovePiece;
import io.tenure.wire.MoveRecord;
import io.tenure.wire.MoveRecord.Step;
import io.tenure.wire.MoveRequest;
import io.tenure.wire.MoveVerdict;
import io.tenure.wire.Redirect;
import io.tenure.wire.RedirectOrBuilder;
import io.tenure.wire.Shares;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the log's commands for moves do, in the source and in the target. No rule reads a clock.
 *
 * <p>The source copies the object while it still runs, then freezes it, copies the rest, and logs
 * {@code MOVED}. That entry is the one commit point: before it the source may abort, and after it
 * never. The target neither opens nor discards its copy except on the source's verdict. The source
 * keeps the lease as a forwarding record, so every shard that was ever the home leads to the
 * object.
 *
 * <p>An object's moves are numbered, and the count travels in its lease. Each shard takes nothing
 * from a move with a lower number than it has seen. {@code testing/models/migration.pml} checks
 * these rules.
 *
 * <p>A move never crosses a transfer of its object's share. None begins in a share that is leaving,
 * and the transfer copies nothing until those that had begun have ended.
 */
public final class MoveRules {
  public record Id(String object, long move) {
    public static Id of(MoveRecord record) {
      return new Id(record.getObject(), record.getMove());
    }
  }

  /** Something has happened to an outgoing move. The commit is null unless it was a commit. */
  public record News(Id id, Commit commit) {}

  private final Table table;
  private final Ledger ledger;
  private final Leases leases;
  private final Heirs heirs;
  private final Map<Id, MoveRecord> outgoing = new LinkedHashMap<>();

  /** The objects that are arriving, as far as pieces have shown since this replica started. */
  private final Set<String> incoming = new HashSet<>();

  private List<News> news = new ArrayList<>(0);

  /** That of the entry which is being applied. */
  private int format;

  MoveRules(Table table, Ledger ledger, Leases leases, Heirs heirs) {
    this.table = table;
    this.ledger = ledger;
    this.leases = leases;
    this.heirs = heirs;
    table.scan(
        Rows.moves(),
        new byte[0],
        new byte[] {(byte) 0xff},
        /* downwards= */ false,
        (_, value) -> {
          MoveRecord record = Records.parse(MoveRecord.parser(), value);
          outgoing.put(Id.of(record), record);
          return true;
        });
  }

  /** Whether no host may be granted this lease, by a claim or by a share. */
  public static boolean isBlocked(LeaseOrBuilder lease) {
    return lease.getMovedTo() != 0 || lease.getIsFrozen() || lease.getIncomingPieces() > 0;
  }

  /** An object that was moved before its first write has no commit, but was asked to move. */
  public static boolean isObject(Lease lease) {
    return lease.getMovedTo() == 0
        && lease.getIncomingPieces() == 0
        && (lease.getSequence() > 0 || lease.getRequestedShard() != 0);
  }

  /** Whether a move to this lease's shard would erase commits that exist nowhere else. */
  public static boolean hasOwnCommits(Lease lease) {
    return lease.getSequence() > 0 && lease.getIncomingPieces() == 0;
  }

  public Collection<MoveRecord> outgoing() {
    return outgoing.values();
  }

  public boolean isAnyUnderWayIn(BitSet shares) {
    return Stream.concat(incoming.stream(), outgoing.keySet().stream().map(Id::object))
        .anyMatch(object -> shares.get(Shares.of(object)));
  }

  /** Returns null once the move is finished. */
  public MoveRecord find(Id id) {
    return outgoing.get(id);
  }

  /** To be called for each commit or release of an object that is leaving. */
  void note(String object, LeaseOrBuilder lease, Commit commit) {
    news.add(new News(new Id(object, lease.getMoves()), commit));
  }

  /** What has happened since this was last called, in order. */
  public List<News> takeNews() {
    if (news.isEmpty()) {
      return List.of();
    }
    List<News> taken = news;
    news = new ArrayList<>(0);
    return taken;
  }

  /** To be called before each entry is applied, with its format. */
  public void useFormat(int ofEntry) {
    format = ofEntry;
  }

  /** An arriving lease with its strikes dated by this shard's key clock. */
  Lease redated(Lease theirs, KeyClockLag lag) {
    return EarlierFormats.redatesStrikes(format) ? lag.removeFrom(theirs) : theirs;
  }

  public void apply(MoveCommand command) {
    String object = command.getObject();
    Lease lease = leases.of(object);
    boolean wouldBegin =
        command.hasRequest()
            || command.hasRedirect()
            || command.hasDiscardSecondCopy()
            || command.getPiece().getNumber() == 1;
    if (ledger.shares.isGone(object)
        || ledger.transfers.blocks(object, lease)
        || (wouldBegin && ledger.transfers.isLeaving(object))) {
      return;
    }
    if (EarlierFormats.numbersForwards(format)
        && lease.getMovedTo() != 0
        && lease.getLeftByMove() == 0) {
      // A forward of an earlier format is ranked by its count of moves, which this may raise.
      lease = lease.toBuilder().setLeftByMove(lease.getMoves()).build();
    }
    switch (command.getKindCase()) {
      case REQUEST -> begin(object, lease, command.getRequest());
      case STEP -> take(object, lease, command.getStep());
      case PIECE -> add(object, lease, command.getPiece());
      case VERDICT -> settle(object, lease, command.getVerdict());
      case REDIRECT -> redirect(object, lease, command.getRedirect());
      case DISCARD_SECOND_COPY -> discardSecondCopy(object, lease);
      case KIND_NOT_SET -> throw new IllegalStateException("a move of a later version");
    }
  }

  /** Whether nothing has left or arrived under this name since the redirect's search began. */
  public boolean isCurrent(RedirectOrBuilder redirect, Lease lease) {
    return lease.getMoves() == redirect.getMoves()
        && lease.getMovedTo() == redirect.getMovedTo()
        && lease.getLeavingTo() == 0
        && lease.getIncomingPieces() == 0
        && ledger.shares.table().getRevision() == redirect.getShareRevision();
  }

  /** A second copy keeps its rows, but leaves the indexes, so that nothing wakes or lists it. */
  private void redirect(String object, Lease lease, Redirect redirect) {
    if (!isCurrent(redirect, lease) || isTaken(object, lease)) {
      return;
    }
    Lease.Builder next =
        lease.toBuilder().setMovedTo(redirect.getToShard()).setLeftByMove(redirect.getLastMove());
    if (lease.getMovedTo() == 0) {
      removeFromIndexes(object, lease);
      next.clearAlarmMillis().clearOutboxMillis().clearIsListed().clearPreparedSequence();
      next.clearDeadLetters().clearAreDeadLettersFull().clearTenancy();
      next.setIsSecondCopy(true).setMoves(redirect.getLastMove());
      ledger.secondCopies.adopt(object, next.build());
    }
    leases.put(object, next.build());
  }

  private void discardSecondCopy(String object, Lease lease) {
    if (lease.getIsSecondCopy()) {
      leases.put(object, erased(object, lease).clearLastEvent().clearLastDeletedEvent().build());
      ledger.secondCopies.remove(object);
    }
  }

  void removeFromIndexes(String object, Lease lease) {
    ledger.alarms.remove(object, lease);
    ledger.names.remove(object, lease);
    ledger.deadLetters.remove(object, lease);
    ledger.secondCopies.remove(object);
  }

  /** Whether a host may be running the object. */
  private boolean isTaken(String object, Lease lease) {
    return ledger.tenancies.find(lease.getTenancy()) != null || hasHeir(object, lease);
  }

  /** A request to stay is counted too, so that it voids every request that was made before it. */
  private void begin(String object, Lease lease, MoveRequest request) {
    if (lease.getMovedTo() != 0
        || lease.getIncomingPieces() > 0
        || request.getMoves() != lease.getMoves()) {
      return;
    }
    if (lease.getLeavingTo() != 0) {
      save(outgoing.get(new Id(object, lease.getMoves())).toBuilder().setStep(Step.ABORTED));
    }
    long move = lease.getMoves() + 1;
    int target = request.getToShard();
    Lease.Builder next = lease.toBuilder().setMoves(move).setRequestedShard(target).clearIsFrozen();
    if (request.hasFollowing()) {
      next.setFollowing(request.getFollowing());
    } else {
      next.clearFollowing();
    }
    leases.put(object, next.setLeavingTo(request.getStays() ? 0 : target).build());
    if (!request.getStays()) {
      save(MoveRecord.newBuilder().setObject(object).setMove(move).setToShard(target));
    }
  }

  private void take(String object, Lease lease, MoveRecord next) {
    MoveRecord record = outgoing.get(Id.of(next));
    if (record == null || !follows(next.getStep(), record.getStep())) {
      return;
    }
    switch (next.getStep()) {
      case FROZEN -> {
        if (hasHeir(object, lease)) {
          return;
        }
        // An orphan would fall to whoever inherits its share next.
        long holder = heirs.isOrphan(lease) ? 0 : lease.getTenancy();
        leases.put(object, lease.toBuilder().setIsFrozen(true).setTenancy(holder).build());
      }
      case MOVED -> {
        removeFromIndexes(object, lease);
        Lease.Builder forward = erased(object, lease).setMovedTo(record.getToShard());
        long move = EarlierFormats.numbersForwards(format) ? record.getMove() : 0;
        leases.put(object, forward.setLeftByMove(move).build());
      }
      case ABORTED ->
          leases.put(object, lease.toBuilder().clearIsFrozen().clearLeavingTo().build());
      default -> {}
    }
    save(record.toBuilder().setStep(next.getStep()));
  }

  private static boolean follows(Step next, Step present) {
    return switch (present) {
      case COPYING -> next == Step.FROZEN || next == Step.ABORTED;
      case FROZEN -> next == Step.MOVED || next == Step.ABORTED;
      default -> next == Step.FINISHED;
    };
  }

  /** An heir may be running the object although the log does not show that yet. */
  private boolean hasHeir(String object, Lease lease) {
    return heirs.heirTo(object, lease) != null && (heirs.isOrphan(lease) || !isBlocked(lease));
  }

  private void save(MoveRecord.Builder builder) {
    MoveRecord record = builder.build();
    byte[] key = Rows.move(record.getObject(), record.getMove());
    if (record.getStep() == Step.FINISHED) {
      outgoing.remove(Id.of(record));
      table.putIn(Rows.moves(), key, null);
    } else {
      outgoing.put(Id.of(record), record);
      table.putIn(Rows.moves(), key, record.toByteArray());
    }
    news.add(new News(Id.of(record), null));
  }

  private void add(String object, Lease lease, MovePiece piece) {
    Lease.Builder next;
    if (piece.getNumber() == 1 && piece.getMove() > lease.getMoves()) {
      // A host that has claimed the name ahead would go on serving the empty state that it got.
      boolean isTaken =
          isTaken(object, lease)
              || (EarlierFormats.guardsOwnCommits(format) && hasOwnCommits(lease));
      // A new shard cannot file the object's keys until its first leader has set its clock.
      if (isTaken || ledger.keys.clock().getNowMillis() == 0) {
        return;
      }
      // Whatever is here belongs to an earlier move, and that one must have been aborted.
      next = arriving(erased(object, lease), piece);
    } else if (piece.getMove() == lease.getMoves()
        && lease.getIncomingPieces() > 0
        && piece.getNumber() == lease.getIncomingPieces() + 1) {
      next = lease.toBuilder();
    } else {
      return;
    }
    incoming.add(object);
    ledger.importer.addRows(piece.getRowsList());
    ledger.keys.adoptMarks(object, piece.getKeyHashes());
    piece.getKeysList().forEach(key -> ledger.keys.adopt(object, key));
    OpenLease arriving = OpenLease.of(object, next.build());
    for (Commit commit : commitsOf(piece)) {
      ledger.contents.write(commit, arriving);
      if (commit.hasKey()) {
        ledger.keys.add(commit.key(), arriving);
      }
    }
    next = arriving.toMessage().toBuilder();
    if (piece.getNumber() > 1 && piece.hasLease()) {
      next = arriving(next, piece);
    }
    leases.put(object, next.setIncomingPieces(piece.getNumber()).build());
  }

  private static List<Commit> commitsOf(MovePiece piece) {
    try {
      return OldCommits.commitsOf(piece);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a log entry is unreadable", e);
    }
  }

  /** The source's lease, but until the object opens here, any forwarding record still holds. */
  private Lease.Builder arriving(LeaseOrBuilder own, MovePiece piece) {
    long sourceMillis = piece.getKeyClockMillis();
    long lagMillis = sourceMillis == 0 ? 0 : ledger.keys.clock().getNowMillis() - sourceMillis;
    Lease theirs =
        redated(
            Records.parse(Lease.parser(), piece.getLease()),
            KeyClockLag.behindAnotherShard(lagMillis));
    return theirs.toBuilder()
        .clearTenancy()
        .clearLeavingTo()
        .clearIsFrozen()
        // A transfer to this shard may have the same id, and would take the object for its own.
        .clearArrival()
        .clearReplacedMovedTo()
        .setEpoch(Math.max(theirs.getEpoch(), own.getEpoch()))
        .setMovedTo(own.getMovedTo())
        .setLeftByMove(own.getLeftByMove());
  }

  private void settle(String object, Lease lease, MoveVerdict verdict) {
    boolean isAwaited = verdict.getMove() == lease.getMoves() && lease.getIncomingPieces() > 0;
    if (isAwaited && verdict.getHasMoved()) {
      Lease open = lease.toBuilder().clearIncomingPieces().clearMovedTo().build();
      ledger.importer.addLease(object, open);
      incoming.remove(object);
    } else if (isAwaited || verdict.getMove() > lease.getMoves()) {
      // Noting the number refuses a first piece that is still on its way.
      Lease.Builder left =
          lease.getIncomingPieces() > 0 ? erased(object, lease) : lease.toBuilder();
      leases.put(object, left.setMoves(verdict.getMove()).build());
      incoming.remove(object);
    }
  }

  /** Deletes the object's rows, and returns what must outlast them. */
  private Lease.Builder erased(String object, Lease lease) {
    ledger.contents.erase(object, lease);
    ledger.keys.eraseMarks(object, lease);
    return remainsOf(lease);
  }

  /** What a shard keeps of the lease of an object that lives elsewhere. */
  static Lease.Builder remainsOf(Lease lease) {
    return Lease.newBuilder()
        .setEpoch(lease.getEpoch())
        .setMoves(lease.getMoves())
        .setMovedTo(lease.getMovedTo())
        .setLeftByMove(lease.getLeftByMove())
        // An edge that still asks here for events then gets none, and is not told to reload.
        .setLastEvent(lease.getLastEvent())
        .setLastDeletedEvent(lease.getLastDeletedEvent());
  }
}
