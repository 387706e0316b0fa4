package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.store.kv.MemoryTable;
import io.tenure.wire.Batch;
import io.tenure.wire.Claim;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.Operation;
import io.tenure.wire.Release;
import io.tenure.wire.Shares;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A host is lost with four objects of one share, and the heir has won the first of them. */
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
    apply(lost, claim(NAMES.getFirst()), claim(ORPHAN), claim(RELEASED));
    Release release = Release.newBuilder().setEpoch(1).build();
    apply(lost, Operation.newBuilder().setObject(RELEASED).setRelease(release).build());
    apply(rival, claim(HELD));
    ledger.tenancies.end(lost, 2);
    apply(heir, claim(NAMES.getFirst()));
  }

  @Test
  void heirClaims_onlyTheOrphanIsGrantedEarly_andAsTheLogWillGrantIt() {
    List<ClaimResult> early = grantedEarly(heir, claim(ORPHAN), claim(RELEASED), claim(HELD));
    apply(heir, claim(ORPHAN));

    assertThat(early).extracting(ClaimResult::getObject).containsExactly(ORPHAN);
    assertThat(early.getFirst().getLease()).isEqualTo(ledger.describe(ORPHAN).getLease());
  }

  @Test
  void rivalClaims_itGetsNoOrphan_evenAfterARestart_butWhatWasReleased() {
    ledger = new Ledger(table, Contents.EVENTS_KEPT, () -> 1 << 20);

    assertThat(grantedEarly(rival, claim(ORPHAN))).isEmpty();
    apply(rival, claim(ORPHAN), claim(RELEASED));

    assertThat(ledger.describe(ORPHAN).getHolder()).isEmpty();
    assertThat(ledger.describe(ORPHAN).getHeir()).isEqualTo("heir");
    assertThat(ledger.describe(RELEASED).getHolder()).isEqualTo("rival");
  }

  @Test
  void aThirdHostInsistsOnTheOrphan_theRivalsClaimIsPutOffButNotTheHeirs() {
    var reservations = new Reservations();

    reservations.reserve(ORPHAN, "third", 0);

    assertThat(reservations.holdsBack(ORPHAN, ledger.tenancies.find(rival))).isTrue();
    assertThat(reservations.holdsBack(ORPHAN, ledger.tenancies.find(heir))).isFalse();
  }

  @Test
  void heirGivesTheShareUp_theRivalWins() {
    var share = new BitSet();
    share.set(Shares.of(ORPHAN));
    ByteString bits = ByteString.copyFrom(share.toByteArray());
    apply(heir, Operation.newBuilder().setGiveUpShares(bits).build());

    assertThat(grantedEarly(heir, claim(ORPHAN))).isEmpty();
    apply(rival, claim(ORPHAN));
    assertThat(ledger.describe(ORPHAN).getHolder()).isEqualTo("rival");
  }

  @Test
  void heirIsLostInItsTurn_theRivalInheritsFromBoth() {
    ledger.tenancies.end(heir, 1);
    apply(rival, claim(ORPHAN));

    assertThat(grantedEarly(rival, claim(NAMES.getFirst())).getFirst().getLease().getEpoch())
        .isEqualTo(3);
  }

  private long open(String host) {
    return ledger.tenancies.open(host, OpenTenancy.getDefaultInstance());
  }

  private List<ClaimResult> grantedEarly(long tenancy, Operation... operations) {
    List<ClaimResult> granted = new ArrayList<>();
    ledger.prepare(nextBatch(tenancy, operations), granted::addAll);
    return granted;
  }

  private void apply(long tenancy, Operation... operations) {
    ledger.apply(nextBatch(tenancy, operations));
    ledger.commit(table.appliedIndex() + 1);
  }

  private Batch nextBatch(long tenancy, Operation... operations) {
    return Batch.newBuilder()
        .setTenancy(tenancy)
        .setNumber(ledger.tenancies.lastBatchOf(tenancy) + 1)
        .addAllOperations(List.of(operations))
        .build();
  }

  private static Operation claim(String object) {
    Claim claim = Claim.newBuilder().setWantsShare(true).build();
    return Operation.newBuilder().setObject(object).setClaim(claim).build();
  }
}
