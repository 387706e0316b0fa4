package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.MemoryTable;
import io.tenure.store.shard.leading.GroupLocator;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.moves.Border;
import io.tenure.store.shard.state.Contents;
import io.tenure.wire.Lease;
import io.tenure.wire.PurgeCommand;
import io.tenure.wire.PurgeState;
import org.junit.jupiter.api.Test;

class BorderTest {
  private static final String OBJECT = "chat/eu/new";

  private final Ledger ledger = new Ledger(new MemoryTable(), Contents.EVENTS_KEPT, () -> 1 << 20);

  private long index;

  private boolean barsClaim(Lease.Builder lease) {
    ledger.leases.put(OBJECT, lease.build());
    ledger.purges.apply(
        PurgeCommand.newBuilder()
            .setEnd(PurgeState.newBuilder().setRound(1).addClosedPrefixes("eu/"))
            .build());
    ledger.commit(++index);
    return new Border(1, ledger, GroupLocator.NONE).barsClaim(OBJECT);
  }

  @Test
  void anUnwrittenStranger_isNeverClaimedWhileItsMoveMayStillBeAborted() {
    assertThat(barsClaim(Lease.newBuilder())).isTrue();
    assertThat(barsClaim(Lease.newBuilder().setLeavingTo(2))).isTrue();
    assertThat(barsClaim(Lease.newBuilder().setLeavingTo(2).setIsFrozen(true))).isTrue();
    assertThat(barsClaim(Lease.newBuilder().setIncomingPieces(1))).isTrue();
  }

  @Test
  void itHasLeft_theClaimIsLogged_soThatTheHostLearnsWhereTo() {
    assertThat(barsClaim(Lease.newBuilder().setMovedTo(2))).isFalse();
  }
}
