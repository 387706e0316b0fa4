package io.tenure.store.shard.purges;

import io.tenure.group.Leadership;
import io.tenure.store.shard.leading.ProposalBatcher;
import io.tenure.store.shard.moves.Moves;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Command;
import io.tenure.wire.LeftResults;
import io.tenure.wire.LeftResultsAnswer;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.PurgeCommand;
import io.tenure.wire.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Hands the results of UUIDv7 keys to the shards in a jurisdiction that their objects have left
 * for. An ordinary move leaves them behind until they expire, since finding them means reading all
 * of the shard's results. Only a leader uses this, as a sender or as a receiver.
 */
public final class LeftBehind {
  private final Leadership leadership;
  private final ProposalBatcher batcher;
  private final Moves moves;
  private final BooleanSupplier isHeldForBackup;

  LeftBehind(
      Leadership leadership,
      ProposalBatcher batcher,
      Moves moves,
      BooleanSupplier isHeldForBackup) {
    this.leadership = leadership;
    this.batcher = batcher;
    this.moves = moves;
    this.isHeldForBackup = isHeldForBackup;
  }

  /**
   * Runs the task once each row is in the log of a shard of its jurisdiction, or needs to be in
   * none.
   */
  void handOn(List<ObjectPiece.Row> rows, Runnable then) {
    // The shard that has taken a share has its results too, and hands them on itself.
    List<Integer> targets =
        rows.stream()
            .map(LeftBehind::objectOf)
            .map(it -> moves.ledger.shares.isGone(it) ? 0 : forwardOf(it))
            .toList();
    send(rows, targets, then);
  }

  private void send(List<ObjectPiece.Row> rows, List<Integer> targets, Runnable then) {
    Map<Integer, List<ObjectPiece.Row>> byShard = new TreeMap<>();
    for (int i = 0; i < rows.size(); i++) {
      int named = targets.get(i);
      if (named != 0) {
        int shard =
            moves.groups.hasRetired(named)
                ? moves.groups.shardOf(named, objectOf(rows.get(i)))
                : named;
        byShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(rows.get(i));
      }
    }
    int[] awaited = {byShard.size() + 1};
    Runnable countDown =
        () -> {
          if (--awaited[0] == 0) {
            then.run();
          }
        };
    byShard.forEach(
        (shard, part) ->
            moves.peers.ask(
                shard,
                Question.newBuilder().setLeftResults(LeftResults.newBuilder().addAllRows(part)),
                answer -> {
                  send(part, answer.getLeftResults().getForwardsList(), countDown);
                  return true;
                }));
    countDown.run();
  }

  public void consider(Address asker, Question question) {
    if (!leadership.leads()) {
      leadership.decline(asker, question);
      return;
    }
    List<ObjectPiece.Row> adopted = new ArrayList<>();
    LeftResultsAnswer.Builder answer = LeftResultsAnswer.newBuilder();
    for (ObjectPiece.Row row : question.getLeftResults().getRowsList()) {
      String object = objectOf(row);
      // An object that has moved on from here still asks here about its older keys.
      boolean isForHere =
          !moves.groups.jurisdictionOfShard(moves.shard()).isEmpty()
              && !moves.ledger.shares.isGone(object);
      if (isForHere) {
        adopted.add(row);
      }
      answer.addForwards(isForHere ? 0 : forwardOf(object));
    }
    batcher.add(Command.newBuilder().setPurge(PurgeCommand.newBuilder().addAllAdopted(adopted)));
    Question brief = question.toBuilder().clearKind().build();
    batcher.afterNextEntry(
        () -> {
          if (isHeldForBackup.getAsBoolean() || !adopted.stream().allMatch(this::isKept)) {
            leadership.decline(asker, brief);
          } else {
            leadership.answer(asker, brief.getId(), Answer.newBuilder().setLeftResults(answer));
          }
        });
  }

  /** The log may have dropped the command. */
  private boolean isKept(ObjectPiece.Row row) {
    byte[] key = row.getKey().toByteArray();
    return ((RowKey.KeyResultRow) RowKey.of(key)).millis()
            < moves.ledger.keys.clock().getHorizonMillis()
        || moves.table().get(key) != null;
  }

  private int forwardOf(String object) {
    return moves.ledger.describe(object).getLease().getMovedTo();
  }

  private static String objectOf(ObjectPiece.Row row) {
    return ((RowKey.KeyResultRow) RowKey.of(row.getKey().toByteArray())).object();
  }
}
