package io.tenure.store.shard.ledger;

import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Answer;
import io.tenure.wire.Leader;
import io.tenure.wire.Question;
import io.tenure.wire.ShareReport;
import io.tenure.wire.ShareTable;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Shares;
import io.tenure.wire.SharesOfShard;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * The shares that a shard's log has given away or taken in. {@link ShareTables} has the rules. Only
 * a log entry that is being applied may change this, but any thread may read it.
 */
public final class ShardShares {
  /** A table with its index, so that other threads see the two change together. */
  private static final class Version {
    final ShareTable table;
    final int[] forwards;

    Version(ShareTable table) {
      this.table = table;
      this.forwards = ShareTables.forwards(table);
    }
  }

  private final Table rows;
  private volatile Version present;
  private ShareReport progress = ShareReport.getDefaultInstance();

  public ShardShares(Table rows) {
    this.rows = rows;
    this.present = new Version(Records.parse(ShareTable.parser(), rows.get(Rows.shareTable())));
  }

  public ShareTable table() {
    return present.table;
  }

  /** The shard that the object's share was given to, or 0 if it is here. */
  int forwardOf(String object) {
    return present.forwards[Shares.of(object)];
  }

  public boolean keepsNone() {
    return ShareTables.kept(table()).isEmpty();
  }

  public boolean isGone(String object) {
    return forwardOf(object) != 0;
  }

  /** Whether this shard has taken in all that another one had in the object's share. */
  public boolean hasTaken(int origin, String object) {
    return table().getTakenList().stream()
        .anyMatch(
            it ->
                it.getShard() == origin && ShareTables.bits(it.getShares()).get(Shares.of(object)));
  }

  /** To be called at a transfer's commit point, in the source. */
  public void depart(int target, BitSet shares) {
    save(ShareTables.afterDeparture(table(), target, shares));
  }

  /** To be called in the target, whose id this is, at the verdict of a committed transfer. */
  public void arrive(int shard, List<SharesOfShard> lineage) {
    save(ShareTables.afterArrival(shard, table(), lineage));
  }

  private void save(ShareTable next) {
    rows.put(Rows.shareTable(), next.toByteArray());
    present = new Version(next);
  }

  /** For the coordinator. This is not stored, so it has to be set again after a restart. */
  void setProgress(long lastEndedOrder, boolean isBusy) {
    progress = ShareReport.newBuilder().setLastEndedOrder(lastEndedOrder).setIsBusy(isBusy).build();
  }

  /** Only the shard's loop may call this. */
  public ShareReport.Builder report() {
    return progress.toBuilder()
        .setRevision(table().getRevision())
        .addAllGone(table().getGoneList());
  }

  /** Whether the question is about one object, and is to be put to the shard that has it now. */
  public boolean forwards(Question question) {
    return switch (question.getKindCase()) {
      case FIND_HOME,
          CONFIRM_HOME,
          LOAD,
          FIND_KEY,
          SURVEY_KEYS,
          FIND_SAME_CALL,
          READ_EVENTS,
          DESCRIBE,
          MOVE,
          MOVE_VERDICT ->
          isGone(question.getObject());
      default -> false;
    };
  }

  public Answer.Builder forward(String object) {
    return Answer.newBuilder().setShareIsAt(forwardOf(object));
  }

  /**
   * For an answer that is read from now on, perhaps on another thread. If shares leave or arrive
   * meanwhile, the read may have missed their rows, so the asker is told to ask again instead.
   */
  public Consumer<Answer.Builder> unlessChanged(Consumer<Answer.Builder> reply) {
    long revision = table().getRevision();
    return answer ->
        reply.accept(
            table().getRevision() == revision
                ? answer
                : Answer.newBuilder().setDeclined(Leader.getDefaultInstance()));
  }
}
