package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.MemoryTable;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.wire.Formats;
import io.tenure.wire.HistoryStamp;
import io.tenure.wire.HistoryState;
import io.tenure.wire.ShardEntry;
import org.junit.jupiter.api.Test;

/** Each restart of a quorum adds a thousand terms, and a vouch a million or more. */
class RisingTermsTest {
  private final MemoryTable table = new MemoryTable();

  @Test
  void aQuorumRestartsHundredsOfTimes_theHistoryGoesOnUntilAVouch() {
    long since = restartIn(1, Formats.SIXTH).getSince();

    for (long term = 1002; term < 800_000; term += 1001) {
      HistoryState state = restartIn(term, Formats.SIXTH);
      assertThat(state.getSince()).as("in term " + term).isEqualTo(since);
      assertThat(state.getRoundedTerm()).isZero();
    }

    HistoryState vouched = restartIn(1_900_000, Formats.SIXTH);
    assertThat(vouched.getSince()).isGreaterThan(since);
    assertThat(vouched.getRoundedTerm()).isEqualTo(1_750_000);
  }

  @Test
  void theUpgradeIsNotOver_termsAreRoundedAsByTheOtherReplicas() {
    restartIn(249_500, Formats.OLDEST_SERVED);

    HistoryState state = restartIn(250_501, Formats.OLDEST_SERVED);

    assertThat(state.getRoundedTerm()).isEqualTo(250_000);
    assertThat(state.getFollowedTerm()).isZero();
    assertThat(restartIn(251_502, Formats.SIXTH).getSince()).isEqualTo(state.getSince());
  }

  private HistoryState restartIn(long term, int format) {
    var ledger = new Ledger(table, 1, () -> 1 << 20);
    var stamp = HistoryStamp.newBuilder().setTime(term).setMostBytes(1 << 20);
    ledger.history.beginEntry(
        ShardEntry.newBuilder().setFormat(format).setTerm(term).setHistory(stamp).build());
    ledger.commit(table.appliedIndex() + 1);
    return ledger.history.state();
  }
}
