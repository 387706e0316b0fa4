package io.tenure.store.shard.legacy;

import io.tenure.store.shard.ledger.MoveRules;
import io.tenure.store.shard.moves.HomeProofs;
import io.tenure.store.shard.moves.Moves;
import io.tenure.wire.Answer;
import io.tenure.wire.Lease;
import io.tenure.wire.MoveCommand;
import io.tenure.wire.Question;
import io.tenure.wire.Redirect;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Checks one name's lease against the directory, for a {@link HomeAudit}.
 *
 * <p>If the directory leads to an object in another shard, while this shard had one all along, then
 * this one is a second copy. If this shard's forwarding record leads in a circle, it is wrong.
 * Either is made to forward to the shard that the directory leads to.
 *
 * <p>The answers come one after another, and the object may move meanwhile. So the {@link Redirect}
 * names what the lease was before the first question, and is void if a move or a transfer has
 * changed that. {@code testing/models/audit.pml} checks this rule.
 */
final class HomeCheck {
  /** A search that has met a move under way, or a silent shard, begins again after this time. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final int MOST_HOPS = 32;

  private final Moves moves;
  private final String object;
  private final Redirect.Builder redirect = Redirect.newBuilder();
  private long question;
  private long restartNanos;
  private boolean hasAskedDirectory;
  private boolean hasEnded;

  HomeCheck(Moves moves, String object) {
    this.moves = moves;
    this.object = object;
    this.restartNanos = moves.nanoTime();
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** For a check that has ended: the revision of the shares at which the object was found sound. */
  OptionalLong revisionIfSound() {
    boolean isSound = hasAskedDirectory && redirect.getMovedTo() == 0 && redirect.getToShard() == 0;
    return isSound ? OptionalLong.of(redirect.getShareRevision()) : OptionalLong.empty();
  }

  boolean hasFoundItElsewhere() {
    return redirect.getToShard() != 0 && isCurrent();
  }

  private boolean isCurrent() {
    return moves.ledger.moves.isCurrent(redirect, moves.ledger.lease(object));
  }

  void advance() {
    if (hasFoundItElsewhere()) {
      moves.askHolderToLetGo(object);
      moves.askHeirToLetGo(object);
      moves.propose(MoveCommand.newBuilder().setObject(object).setRedirect(redirect));
    } else if (moves.nanoTime() - restartNanos >= 0) {
      begin();
    }
  }

  private void begin() {
    moves.peers.cancel(question);
    Lease lease = moves.ledger.lease(object);
    redirect
        .clear()
        .setMoves(lease.getMoves())
        .setMovedTo(lease.getMovedTo())
        .setShareRevision(moves.ledger.shares.table().getRevision());
    hasAskedDirectory = false;
    if (moves.ledger.shares.isGone(object)) {
      hasEnded = true;
    } else if (lease.getIncomingPieces() > 0) {
      // Its move may be from before the upgrade, so it is checked once it has arrived.
      restartNanos = moves.nanoTime();
    } else if (lease.getMovedTo() != 0) {
      follow(lease.getMovedTo(), 0);
    } else if (lease.getSequence() > 0) {
      askDirectory();
    } else {
      hasEnded = true;
    }
  }

  private void askDirectory() {
    hasAskedDirectory = true;
    ask(
        moves.groups.partitionOf(object),
        HomeProofs.questionAbout(object),
        answer -> {
          int home = HomeProofs.homeIn(answer, object, moves.groups);
          if (home == 0) {
            hasEnded = true;
          } else {
            follow(home, 0);
          }
        });
  }

  private void follow(int named, int hops) {
    int shard = moves.groups.hasRetired(named) ? moves.groups.shardOf(named, object) : named;
    boolean leadsHere = moves.leadsHere(shard, object);
    if (!leadsHere && hops < MOST_HOPS) {
      Question.Builder describe =
          Question.newBuilder().setObject(object).setDescribe(Question.Plain.getDefaultInstance());
      ask(shard, describe, answer -> described(shard, answer, hops));
    } else if (!hasAskedDirectory) {
      askDirectory();
    } else {
      hasEnded = leadsHere && redirect.getMovedTo() == 0;
    }
  }

  private void described(int shard, Answer answer, int hops) {
    Lease theirs = answer.getDescription().getLease();
    int next = answer.hasShareIsAt() ? answer.getShareIsAt() : theirs.getMovedTo();
    if (next != 0) {
      follow(next, hops + 1);
    } else if (hasAskedDirectory && MoveRules.isObject(theirs)) {
      redirect
          .setToShard(shard)
          .setLastMove(theirs.getMoves() - (theirs.getLeavingTo() != 0 ? 1 : 0));
    } else {
      hasEnded = theirs.getIncomingPieces() == 0;
    }
  }

  private void ask(int group, Question.Builder asked, Consumer<Answer> then) {
    restartNanos = moves.nanoTime() + PATIENCE_NANOS;
    question =
        moves.peers.ask(
            group,
            asked,
            answer -> {
              then.accept(answer);
              return true;
            });
  }
}
