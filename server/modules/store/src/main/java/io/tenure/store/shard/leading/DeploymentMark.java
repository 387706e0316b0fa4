package io.tenure.store.shard.leading;

import io.tenure.group.Leadership;
import io.tenure.kv.Table;
import io.tenure.store.shard.leases.Tenancies;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Command;
import io.tenure.wire.MarkStatus;
import io.tenure.wire.Question;
import java.nio.ByteBuffer;

/**
 * The number of the latest deployment that may have run any of this shard's objects. It is in the
 * log, and only rises. Every result of a batch carries it, so a host learns it before it can run an
 * object, and cannot renew its tenancy without learning it.
 *
 * <p>A new shard has no mark, which is not the same as 0: the cluster may have had deploys that it
 * knows nothing of. Only a host that has just read the registry gives it the first.
 */
public final class DeploymentMark {
  /** No number of forged requests, each of which is logged, can then use up the numbers. */
  private static final long LONGEST_STEP = 1 << 20;

  private final Table table;
  private final Leadership leadership;
  private final ProposalBatcher batcher;
  private final Tenancies tenancies;
  private boolean isSet;
  private long number;

  public DeploymentMark(
      Table table, Leadership leadership, ProposalBatcher batcher, Tenancies tenancies) {
    this.table = table;
    this.leadership = leadership;
    this.batcher = batcher;
    this.tenancies = tenancies;
    this.isSet = table.get(Rows.deploymentMark()) != null;
    this.number = storedIn(table);
  }

  /** Gives 0 if there is no mark. */
  static long storedIn(Table table) {
    byte[] row = table.get(Rows.deploymentMark());
    return row == null ? 0 : ByteBuffer.wrap(row).getLong();
  }

  /** Whether the question is for {@link #consider}, and for nothing else as yet. */
  public boolean takes(Question question) {
    return question.hasReadMark()
        || question.hasRaiseMark()
        || question.getDeploymentMark() > number;
  }

  public void consider(Address asker, Question question) {
    if (!leadership.leads()) {
      leadership.decline(asker, question);
    } else if (question.getDeploymentMark() > number) {
      // Another shard may be handing over objects that have run that deployment.
      if (isSet) {
        propose(question.getDeploymentMark());
      }
      leadership.decline(asker, question);
    } else if (question.hasRaiseMark() && (!isSet || question.getRaiseMark() > number)) {
      propose(question.getRaiseMark());
      batcher.afterNextEntry(() -> answer(asker, question));
    } else {
      answer(asker, question);
    }
  }

  private void propose(long wanted) {
    batcher.add(Command.newBuilder().setRaiseMark(wanted));
  }

  private void answer(Address asker, Question question) {
    int longestMillis =
        tenancies.alive().stream().mapToInt(it -> it.getTerms().getLengthMillis()).max().orElse(0);
    MarkStatus.Builder status = MarkStatus.newBuilder().setTenancyMillis(longestMillis);
    if (isSet) {
      status.setDeploymentMark(number);
    }
    leadership.answer(asker, question.getId(), Answer.newBuilder().setMark(status));
  }

  /** Applies a command of the log. */
  public void raise(long wanted) {
    isSet = true;
    number = Math.clamp(wanted, number, number + LONGEST_STEP);
    table.put(Rows.deploymentMark(), ByteBuffer.allocate(Long.BYTES).putLong(number).array());
  }

  public BatchResult.Builder newResult() {
    BatchResult.Builder result = BatchResult.newBuilder();
    return isSet ? result.setDeploymentMark(number) : result;
  }
}
