package io.tenure.store.shard.moves;

import io.tenure.group.Leadership;
import io.tenure.group.Machine;
import io.tenure.kv.SingleRead;
import io.tenure.kv.Table;
import io.tenure.store.shard.leading.GroupLocator;
import io.tenure.store.shard.leading.PeerClient;
import io.tenure.store.shard.leading.ProposalBatcher;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.ledger.MoveRules;
import io.tenure.store.shard.legacy.HomeAudit;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Command;
import io.tenure.wire.Contested;
import io.tenure.wire.Lease;
import io.tenure.wire.MoveCommand;
import io.tenure.wire.MoveRecord;
import io.tenure.wire.MoveRequest;
import io.tenure.wire.MoveStatus;
import io.tenure.wire.Question;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * A shard leader's part in moves. It logs what edges and other shards ask of it, and answers from
 * the lease as the log has left it. It also drives each {@link OutgoingMove}.
 */
public final class Moves {
  /** Of names that wait for a proof, and of moves that were too busy. */
  private static final int MOST_REMEMBERED = 256;

  /**
   * A first piece may be large, so it waits for an heir to make way instead of being sent again.
   */
  private static final int MOST_ENTRIES_FOR_HEIR = 4;

  private static final int MOST_AWAITING_HEIRS = 32;

  public final Ledger ledger;
  public final GroupLocator groups;
  public final PeerClient peers;
  public final Departures departures;
  public final HomeAudit audit;
  public final Border border;
  private final Machine.Parts parts;
  private final Leadership leadership;
  private final ProposalBatcher batcher;
  private final BooleanSupplier isHeldForBackup;
  private final Map<MoveRules.Id, OutgoingMove> outgoing = new LinkedHashMap<>();

  /** The latest moves that were given up because their objects wrote too fast. */
  private final SequencedSet<MoveRules.Id> tooBusy = new LinkedHashSet<>();

  /** The latest moves that were given up because their targets have commits of the same name. */
  private final SequencedSet<MoveRules.Id> refused = new LinkedHashSet<>();

  /** The objects whose first pieces wait for an heir. */
  private final Set<String> awaitingHeirs = new LinkedHashSet<>();

  /** The names that the directory is being asked about. */
  private final Set<String> unproved = new LinkedHashSet<>();

  public Supplier<CopyLimits> limits = () -> CopyLimits.AMPLE;
  private final PieceStream.Budget unconfirmed =
      new PieceStream.Budget(() -> limits.get().unconfirmedBytes());
  private long commitBytes;

  /** While a backup's snapshots are taken, shards tell each other nothing, so that those agree. */
  public Moves(
      Machine.Parts parts,
      Leadership leadership,
      Ledger ledger,
      ProposalBatcher batcher,
      GroupLocator groups,
      BooleanSupplier isHeldForBackup) {
    this.parts = parts;
    this.leadership = leadership;
    this.ledger = ledger;
    this.batcher = batcher;
    this.groups = groups;
    this.border = new Border(parts.group(), ledger, groups);
    this.departures = new Departures(parts.loop(), ledger.moves);
    this.isHeldForBackup = isHeldForBackup;
    this.audit = new HomeAudit(parts, this, batcher);
    this.peers = new PeerClient(parts, groups, () -> !isHeldForBackup.getAsBoolean());
    peers.time = ledger.history::time;
  }

  public static boolean includes(Question question) {
    return question.hasMove() || question.hasMovePiece() || question.hasMoveVerdict();
  }

  public void consider(Address asker, Question question) {
    consider(asker, question, MOST_ENTRIES_FOR_HEIR);
  }

  private void consider(Address asker, Question question, int entriesToWait) {
    if (!leadership.leads()) {
      leadership.decline(asker, question);
      return;
    }
    if (question.getMovePiece().getNumber() == 1 && border.barsArrival(question.getObject())) {
      leadership.decline(asker, question);
      return;
    }
    MoveCommand.Builder command = MoveCommand.newBuilder().setObject(question.getObject());
    if (question.hasMovePiece() && hasOwnCommits(question.getObject())) {
      // Unless this piece is a late repeat, one of the two shards has a second copy.
      audit.suspect(question.getObject());
    } else if (question.hasMovePiece()) {
      if (question.getMovePiece().getNumber() == 1) {
        makeWayFor(question);
        if (entriesToWait > 0
            && !ledger.describe(question.getObject()).getHeir().isEmpty()
            && awaitingHeirs.size() < MOST_AWAITING_HEIRS
            && awaitingHeirs.add(question.getObject())) {
          batcher.afterNextEntry(
              () -> {
                awaitingHeirs.remove(question.getObject());
                consider(asker, question, entriesToWait - 1);
              });
          return;
        }
      }
      propose(command.setPiece(question.getMovePiece()));
    } else if (question.hasMoveVerdict()) {
      propose(command.setVerdict(question.getMoveVerdict()));
    } else if (question.getMove().getDiscardsSecondCopy()) {
      if (ledger.lease(question.getObject()).getIsSecondCopy()) {
        propose(command.setDiscardSecondCopy(true));
      }
    } else if (question.getMove().hasMoves() && audit.holdsBack(question.getObject())) {
      leadership.decline(asker, question);
      return;
    } else if (question.getMove().hasMoves()
        && mayBegin(question.getObject(), question.getMove())) {
      proposeIfAtHome(command.setRequest(question.getMove()));
    }
    // The question may be large, and the log slow.
    Question brief = question.hasMove() ? question : question.toBuilder().clearKind().build();
    batcher.afterNextEntry(() -> answer(asker, brief));
  }

  /**
   * A forged request may name a shard that is not the home. The move would then put an empty object
   * in the place of the real one. So the directory is asked about a name that has no commit here.
   */
  private void proposeIfAtHome(MoveCommand.Builder request) {
    String object = request.getObject();
    if (ledger.lease(object).getSequence() > 0 || leadsHere(groups.generatedHome(object), object)) {
      propose(request);
    } else if (unproved.size() < MOST_REMEMBERED && unproved.add(object)) {
      peers.ask(
          groups.partitionOf(object),
          HomeProofs.questionAbout(object),
          answer -> {
            unproved.remove(object);
            if (leadsHere(answer.getHome(), object) && mayBegin(object, request.getRequest())) {
              propose(request);
            }
            return true;
          });
    }
  }

  /**
   * Begins to move a stranger to where it belongs, unless it is leaving or has to wait. Its name
   * must be proved to live here. Returns whether it did.
   */
  public boolean sendAway(String object) {
    Lease lease = ledger.lease(object);
    MoveRequest.Builder request =
        MoveRequest.newBuilder()
            .setToShard(groups.rightfulShard(shard(), object))
            .setMoves(lease.getMoves());
    if (lease.hasFollowing()) {
      request.setFollowing(lease.getFollowing());
    }
    boolean begins =
        lease.getLeavingTo() == 0
            && !MoveRules.isBlocked(lease)
            && !audit.holdsBack(object)
            && mayBegin(object, request.build());
    if (begins) {
      propose(MoveCommand.newBuilder().setObject(object).setRequest(request));
    }
    return begins;
  }

  public boolean leadsHere(int home, String object) {
    return home == shard() || ledger.shares.hasTaken(home, object);
  }

  /** The rows of a share that has left count for nothing, though they may await their sweep. */
  private boolean hasOwnCommits(String object) {
    return !ledger.shares.isGone(object) && MoveRules.hasOwnCommits(ledger.lease(object));
  }

  private boolean mayBegin(String object, MoveRequest request) {
    int target = request.getToShard();
    if (!border.belongsIn(target, object)) {
      return false;
    }
    return target == shard()
        ? request.getStays()
        : !request.getStays()
            && hasRoomForMoveTo(target)
            && groups.isShard(target)
            && !border.awaitsPurge(object);
  }

  public long roomForMoves() {
    return limits.get().moves()
        - outgoing.values().stream().filter(it -> it.silentTarget().isEmpty()).count();
  }

  /** A shard that is down gets no further moves, and those that wait for it hold up no others. */
  private boolean hasRoomForMoveTo(int target) {
    int[] silent =
        outgoing.values().stream().flatMapToInt(it -> it.silentTarget().stream()).toArray();
    return outgoing.size() - silent.length < limits.get().moves()
        && Arrays.stream(silent).noneMatch(it -> it == target);
  }

  /** A host may have claimed the name here, ahead of a home that went to another shard. */
  private void makeWayFor(Question first) {
    if (first.getMovePiece().getMove() > ledger.lease(first.getObject()).getMoves()) {
      askHolderToLetGo(first.getObject());
      askHeirToLetGo(first.getObject());
    }
  }

  private void answer(Address asker, Question question) {
    // The source names this shard in the directory once it has the answer to its verdict. That
    // would make a second copy pass for the object.
    if (ledger.shares.forwards(question)
        || (!question.hasMove()
            && (isHeldForBackup.getAsBoolean() || audit.holdsBack(question.getObject())))) {
      leadership.decline(asker, question);
      return;
    }
    Lease lease = ledger.lease(question.getObject());
    var latest = new MoveRules.Id(question.getObject(), lease.getMoves());
    MoveStatus.Builder status =
        MoveStatus.newBuilder()
            .setMoves(lease.getMoves())
            .setMovedTo(lease.getMovedTo())
            .setIncomingPieces(lease.getIncomingPieces())
            .setRequestedShard(lease.getRequestedShard())
            .setWasTooBusy(tooBusy.contains(latest))
            .setMetSecondCopy(refused.contains(latest))
            .setHasCommits(hasOwnCommits(question.getObject()))
            .setIsSecondCopy(lease.getIsSecondCopy())
            .setIsLeaving(lease.getLeavingTo() != 0);
    if (lease.hasFollowing()) {
      status.setFollowing(lease.getFollowing());
    }
    leadership.answer(
        asker,
        question.getId(),
        Answer.newBuilder().setMoveStatus(status).setTime(ledger.history.time()));
  }

  /** To be called on every replica, once the table has committed an entry. */
  public void entryApplied() {
    List<MoveRules.News> news = ledger.moves.takeNews();
    for (MoveRules.News item : news) {
      if (ledger.moves.find(item.id()) == null) {
        departures.moveEnded(item.id().object());
      }
    }
    if (news.isEmpty() || !leadership.leads()) {
      return;
    }
    Set<MoveRules.Id> touched = new LinkedHashSet<>();
    for (MoveRules.News item : news) {
      touched.add(item.id());
      // A move that began in this entry gets its commits from the snapshot, which is taken below.
      if (item.commit() != null && outgoing.containsKey(item.id())) {
        outgoing.get(item.id()).add(item.commit());
      }
    }
    touched.forEach(this::follow);
  }

  private void follow(MoveRules.Id id) {
    MoveRecord record = ledger.moves.find(id);
    OutgoingMove move = outgoing.get(id);
    if (record == null) {
      if (move != null) {
        outgoing.remove(id).stopCopying();
      }
      return;
    }
    if (move == null) {
      move = new OutgoingMove(this, id);
      outgoing.put(id, move);
      if (record.getStep() == MoveRecord.Step.COPYING) {
        move.beginCopy(record.getToShard());
      }
    }
    move.advance();
  }

  public void leaderChanged() {
    outgoing.values().forEach(OutgoingMove::stopCopying);
    outgoing.clear();
    unproved.clear();
    audit.leaderChanged();
    awaitingHeirs.clear();
    peers.startTerm(leadership.term());
    if (leadership.leads()) {
      for (MoveRecord record : ledger.moves.outgoing()) {
        var id = MoveRules.Id.of(record);
        outgoing.put(id, new OutgoingMove(this, id));
      }
      tick();
    }
  }

  public void tick() {
    peers.tick();
    audit.tick();
    outgoing.values().forEach(OutgoingMove::advance);
  }

  boolean isHeld(String object) {
    return ledger.tenancies.find(ledger.lease(object).getTenancy()) != null;
  }

  public void askHolderToLetGo(String object) {
    ClaimResult.Builder held = ledger.describe(object);
    tell(held.getHolder(), Contested.newBuilder().setObject(object).setIsMoving(true));
  }

  public void askHeirToLetGo(String object) {
    ClaimResult.Builder held = ledger.describe(object);
    tell(held.getHeir(), Contested.newBuilder().setObject(object).setIsShare(true));
  }

  private void tell(String host, Contested.Builder contested) {
    if (!host.isEmpty()) {
      parts.outbox().send(Address.host(host), contested.setShard(shard()).build());
    }
  }

  public void propose(MoveCommand.Builder command) {
    batcher.add(Command.newBuilder().setMove(command));
  }

  /** All of a shard's streams share one limit on their unconfirmed bytes. */
  public PieceStream streamTo(int target, ToIntFunction<Answer> piecesTaken, Runnable onProgress) {
    return new PieceStream(peers, parts.loop(), unconfirmed, target, piecesTaken, onProgress);
  }

  /** The result arrives on the loop. A table may drop a read, so the caller has to repeat it. */
  <T> SingleRead readAside(Supplier<T> read, Consumer<T> then) {
    var reading =
        new SingleRead(
            table(),
            () -> {
              T result = read.get();
              parts.loop().execute(() -> then.accept(result));
            });
    reading.request();
    return reading;
  }

  void countCommitBytes(long change) {
    commitBytes += change;
  }

  /**
   * Whether a move with so many bytes of commits to send must be given up, because the shard keeps
   * too many and it has at least its share. The edge is then told not to start it again.
   */
  boolean isTooBusy(MoveRules.Id id, long ownBytes) {
    if (commitBytes > limits.get().commitBytes() && ownBytes * outgoing.size() >= commitBytes) {
      remember(id, tooBusy);
    }
    return tooBusy.contains(id);
  }

  /** The move's target has commits of the same name. */
  void noteRefusal(MoveRules.Id id) {
    remember(id, refused);
    audit.suspect(id.object());
  }

  boolean wasRefused(MoveRules.Id id) {
    return refused.contains(id);
  }

  private static void remember(MoveRules.Id id, SequencedSet<MoveRules.Id> latest) {
    latest.add(id);
    if (latest.size() > MOST_REMEMBERED) {
      latest.removeFirst();
    }
  }

  public Table table() {
    return parts.table();
  }

  public int shard() {
    return parts.group();
  }

  long wallMillis() {
    return parts.loop().wallMillis();
  }

  public long nanoTime() {
    return parts.loop().nanoTime();
  }
}
