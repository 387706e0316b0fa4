package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.legacy.ProtoOperation;
import io.tenure.wire.Contested;
import io.tenure.wire.Question;
import io.tenure.wire.Shares;
import io.tenure.wire.TrialLease;
import java.time.Duration;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

/** A host asks for a trial lease on an unused name, in a share that has an heir. */
class UnusedNamesTest {
  private static final String NAME = "counter/unused";
  private static final int SHARD = 1;
  private static final long HEIR = 1;

  private final LoneShard shard = new LoneShard(Duration.ofHours(1));

  UnusedNamesTest() {
    var share = new BitSet();
    share.set(Shares.of(NAME));
    shard.openTenancy(0);
    shard.send(ProtoOperation.newBuilder().setTakeShares(Shares.encode(share)));
  }

  @Test
  void heirItselfAsks_itNeedNotGiveUpItsShare() {
    assertThat(grantsTrial(SHARD, HEIR)).isTrue();
  }

  @Test
  void anotherTenancyAsks_itWaitsForTheHeir() {
    assertThat(grantsTrial(SHARD, HEIR + 1)).isFalse();
  }

  /** Each shard numbers its own tenancies, and a request follows a share that has moved. */
  @Test
  void tenancyOfAnotherShardHasTheHeirsNumber_itWaitsForTheHeir() {
    assertThat(grantsTrial(SHARD + 1, HEIR)).isFalse();
  }

  @Test
  void heirsOwnClaimIsPutOff_itIsNotAskedToGiveUpItsShare() {
    assertThat(grantsTrial(SHARD, HEIR)).isTrue();

    assertThat(shard.claim(NAME).getTenancy()).isZero();

    assertThat(shard.sent(Contested.class)).isEmpty();
  }

  private boolean grantsTrial(int shardOfTenancy, long tenancy) {
    TrialLease.Builder lease =
        TrialLease.newBuilder()
            .setId(7)
            .setLengthMillis(1000)
            .setShard(shardOfTenancy)
            .setTenancy(tenancy);
    return !shard.ask(Question.newBuilder().setObject(NAME).setTrialLease(lease)).hasDeclined();
  }
}
