package io.tenure.simulation;

import com.google.protobuf.ByteString;
import io.tenure.group.Machine;
import io.tenure.kv.MemoryTable;
import io.tenure.loop.ManualLoop;
import io.tenure.store.shard.Shard;
import io.tenure.store.shard.StoredShares;
import io.tenure.store.shard.leading.GroupLocator;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.DepartureRecord;
import io.tenure.wire.Lease;
import io.tenure.wire.Question;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Shares;
import java.time.Duration;
import java.util.Optional;

/** A replica that applies each entry the instant it commits, and so knows who holds a lease now. */
final class LeaseOracle {
  private static final String NAME = "oracle";

  final StoredShares shares = new StoredShares(new MemoryTable());
  private final Shard shard;
  private Answer lastAnswer = Answer.getDefaultInstance();
  private long appliedIndex;

  LeaseOracle(int id, int eventsKept) {
    var parts =
        new Machine.Parts(
            id,
            NAME,
            shares.rows(),
            _ -> {},
            new ManualLoop(),
            (_, message) -> lastAnswer = message instanceof Answer answer ? answer : lastAnswer);
    shard =
        new Shard(
            parts,
            Duration.ofHours(1),
            eventsKept,
            () -> 1 << 20,
            (_, _) -> Optional.empty(),
            GroupLocator.NONE);
    shard.leaderChanged(NAME, 1);
  }

  void committed(ByteString entry, long index) {
    shard.apply(index, entry);
    appliedIndex = index;
    if (shard.secondCopies().findAny().isPresent()) {
      throw new AssertionError("P0: set aside as second copies: " + shard.secondCopies().toList());
    }
  }

  /** Whether the share has left, and its target may not know that yet. */
  boolean isHandingOverShareOf(String object) {
    DepartureRecord departure = shares.transfers().getDeparture();
    return departure.getStep() == DepartureRecord.Step.COMMITTED
        && ShareTables.bits(departure.getOrder().getShares()).get(Shares.of(object));
  }

  String holderOf(String object) {
    ClaimResult lease = describe(object);
    return lease.getHolder().isEmpty() ? lease.getHeir() : lease.getHolder();
  }

  int movedTo(String object) {
    return describe(object).getLease().getMovedTo();
  }

  boolean isInMidMove(String object) {
    Lease lease = describe(object).getLease();
    return lease.getLeavingTo() != 0 || lease.getIncomingPieces() > 0;
  }

  /** Whether the object itself is here, and not just a claim of its name, a forward or a copy. */
  boolean has(String object) {
    Lease lease = describe(object).getLease();
    return lease.getMovedTo() == 0
        && lease.getIncomingPieces() == 0
        && (lease.getSequence() > 0 || lease.getRequestedShard() != 0);
  }

  boolean hasAlarm(String object) {
    return describe(object).getLease().getAlarmMillis() != 0;
  }

  boolean hasGranted(String object) {
    return describe(object).getLease().getEpoch() > 0;
  }

  ClaimResult describe(String object) {
    shard.receive(
        Address.member(NAME),
        Question.newBuilder()
            .setObject(object)
            .setMinIndex(appliedIndex)
            .setDescribe(Question.Plain.getDefaultInstance())
            .build());
    Lease.Builder forward = Lease.newBuilder().setMovedTo(lastAnswer.getShareIsAt());
    return lastAnswer.hasShareIsAt()
        ? ClaimResult.newBuilder().setLease(forward).build()
        : lastAnswer.getDescription();
  }
}
