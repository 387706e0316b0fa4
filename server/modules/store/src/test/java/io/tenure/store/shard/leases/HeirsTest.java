package io.tenure.store.shard.leases;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.kv.MemoryTable;
import io.tenure.legacy.ProtoBatch;
import io.tenure.legacy.ProtoCommit;
import io.tenure.legacy.ProtoOperation;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.state.Contents;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult.Verdict;
import io.tenure.wire.Batches;
import io.tenure.wire.Claim;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.Operations;
import io.tenure.wire.Release;
import io.tenure.wire.Shares;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A host is lost with objects of one share, and the heir was next in line for that share. */
class HeirsTest {
  private static final List<String> NAMES =
      Stream.iterate(0, i -> i + 1)
          .map(i -> "counter/" + i)
          .filter(name -> Shares.of(name) == 700)
          .limit(4)
          .toList();
  private static final String ORPHAN = NAMES.get(1);
  private static final String RELEASED = NAMES.get(2);
  private static final String HELD = NAMES.get(3);

  private final MemoryTable table = new MemoryTable();
  private Ledger ledger = new Ledger(table, Contents.EVENTS_KEPT, () -> 1 << 20);
  private final long heir = open("heir");
  private final long rival = open("rival");

  HeirsTest() {
    long lost = open("lost");
    apply(rival, claim(HELD));
    apply(lost, take(), claim(NAMES.getFirst()), claim(ORPHAN), claim(RELEASED));
    Release release = Release.newBuilder().setEpoch(1).build();
    apply(lost, ProtoOperation.newBuilder().setObject(RELEASED).setRelease(release).build());
    apply(heir, ProtoOperation.newBuilder().setSucceedToShares(share()).build());
    end(lost);
  }

  @Test
  void heirLooks_itInheritsTheFreeLeases_asTheLogWillGrantThem() {
    List<ClaimResult> seen = inherited(heir, ORPHAN, RELEASED, HELD);

    apply(heir, inherit(ORPHAN, 2), inherit(RELEASED, 2));

    assertThat(seen)
        .extracting(ClaimResult::getLease)
        .containsExactly(ledger.lease(ORPHAN), ledger.lease(RELEASED));
  }

  @Test
  void rivalClaims_itGetsNoFreeLeaseAndNoShare_evenAfterARestart() {
    ledger = new Ledger(table, Contents.EVENTS_KEPT, () -> 1 << 20);

    apply(rival, take(), claim(ORPHAN), claim(RELEASED));

    assertThat(inherited(rival, ORPHAN, RELEASED)).isEmpty();
    assertThat(Stream.of(ORPHAN, RELEASED).map(ledger::describe))
        .allMatch(it -> it.getHolder().isEmpty() && it.getHeir().equals("heir"));
  }

  @Test
  void commitFollowsItsInheritedClaimInOneBatch_itIsApplied() {
    assertThat(apply(heir, inherit(ORPHAN, 2), commit(ORPHAN, 2))).isEqualTo(Verdict.APPLIED);
    assertThat(ledger.lease(ORPHAN).getSequence()).isOne();
  }

  @Test
  void inheritedClaimIsNotCertainToWin_itsBatchIsFenced() {
    assertThat(
            List.of(
                apply(rival, inherit(ORPHAN, 2)),
                apply(heir, inherit(HELD, 2)),
                apply(heir, inherit(ORPHAN, 1)),
                apply(heir, inherit(ORPHAN, 2), inherit(ORPHAN, 2)),
                apply(heir, inherit(ORPHAN, 2), commit(ORPHAN, 1)),
                apply(heir, claim(ORPHAN), commit(ORPHAN, 2))))
        .containsOnly(Verdict.FENCED);
    assertThat(ledger.lease(ORPHAN).getEpoch()).isOne();
  }

  @Test
  void heirRestartsBeforeItsTenancyEnds_itsNewTenancyGoesBeforeTheRival() {
    long restarted = open("heir");
    for (long tenancy : List.of(rival, restarted)) {
      apply(tenancy, ProtoOperation.newBuilder().setSucceedToShares(share()).build());
    }

    end(heir);

    assertThat(inherited(restarted, ORPHAN)).hasSize(1);
  }

  @Test
  void heirGivesTheShareUp_theRivalWins() {
    apply(heir, giveUp());
    assertThat(inherited(heir, ORPHAN)).isEmpty();

    apply(rival, claim(ORPHAN));

    assertThat(ledger.describe(ORPHAN).getHolder()).isEqualTo("rival");
  }

  @Test
  void heirIsLostInItsTurn_theRivalInheritsFromBoth() {
    apply(heir, inherit(RELEASED, 2));
    end(heir);

    apply(rival, take());

    assertThat(inherited(rival, ORPHAN, RELEASED))
        .extracting(it -> it.getLease().getEpoch())
        .containsExactly(2L, 3L);
  }

  @Test
  void inAnOldEntryAHostWinsAnOrphan_itsShareCoversOnlyOrphans_andNobodyCanTakeIt() {
    apply(heir, giveUp());
    Claim.Builder claim = Claim.newBuilder().setWantsShare(true);
    apply(rival, ProtoOperation.newBuilder().setObject(NAMES.getFirst()).setClaim(claim).build());

    apply(heir, take(), claim(ORPHAN), claim(RELEASED));

    assertThat(ledger.describe(ORPHAN).getHeir()).isEqualTo("rival");
    assertThat(ledger.describe(RELEASED).getHolder()).isEqualTo("heir");
  }

  private long open(String host) {
    return ledger.tenancies.open(host, OpenTenancy.getDefaultInstance());
  }

  private void end(long tenancy) {
    ledger.end(tenancy, ledger.tenancies.lastBatchOf(tenancy));
    ledger.commit(table.appliedIndex() + 1);
  }

  private List<ClaimResult> inherited(long tenancy, String... objects) {
    return Stream.of(objects)
        .filter(it -> ledger.isInheritedBy(ledger.tenancies.find(tenancy), it, ledger.lease(it)))
        .map(it -> Ledger.grantTo(ledger.tenancies.find(tenancy), it, ledger.lease(it)))
        .map(ClaimResult.Builder::build)
        .toList();
  }

  private Verdict apply(long tenancy, ProtoOperation... operations) {
    Batch batch = nextBatch(tenancy, operations);
    Verdict verdict = ledger.apply(batch, Operations.of(batch));
    ledger.commit(table.appliedIndex() + 1);
    return verdict;
  }

  private Batch nextBatch(long tenancy, ProtoOperation... operations) {
    return Batches.flat(
        ProtoBatch.newBuilder()
            .setTenancy(tenancy)
            .setNumber(ledger.tenancies.lastBatchOf(tenancy) + 1)
            .addAllOperations(List.of(operations))
            .build());
  }

  private static ByteString share() {
    var share = new BitSet();
    share.set(Shares.of(ORPHAN));
    return Shares.encode(share);
  }

  private static ProtoOperation take() {
    return ProtoOperation.newBuilder().setTakeShares(share()).build();
  }

  private static ProtoOperation giveUp() {
    return ProtoOperation.newBuilder().setGiveUpShares(share()).build();
  }

  private static ProtoOperation commit(String object, long epoch) {
    ProtoCommit.Builder commit = ProtoCommit.newBuilder().setEpoch(epoch).setSequence(1);
    return ProtoOperation.newBuilder().setObject(object).setCommit(commit).build();
  }

  private static ProtoOperation claim(String object) {
    return inherit(object, 0);
  }

  private static ProtoOperation inherit(String object, long epoch) {
    Claim claim = Claim.newBuilder().setInheritedEpoch(epoch).build();
    return ProtoOperation.newBuilder().setObject(object).setClaim(claim).build();
  }
}
