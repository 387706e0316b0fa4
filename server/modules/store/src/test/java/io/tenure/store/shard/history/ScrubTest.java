package io.tenure.store.shard.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Change;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.MessageId;
import io.tenure.wire.RowChange;
import io.tenure.wire.ScrubbedCommit;
import io.tenure.wire.StateKeys;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScrubTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitDeletesRowsThatAreNamedAfterKeys_onlyDeletionsOfKeptRowsAreLeft(
      boolean wasScrubbedByFormat5) {
    ByteString decision = StateKeys.ofDecision(MessageId.getDefaultInstance());
    Commit.Builder commit = Commit.newBuilder().setEpoch(1).setSequence(2);
    for (byte kind : new byte[] {StateKeys.KEPT_ANSWER, StateKeys.CALL_LOG}) {
      ByteString key =
          ByteString.copyFrom(new byte[] {kind}).concat(ByteString.copyFromUtf8("ann@example.com"));
      commit.write(Entry.newBuilder().setKey(key).build());
    }
    ByteString bytes =
        commit.write(Entry.newBuilder().setKey(decision).build()).build().toByteString();
    Change.Builder change = Change.newBuilder().setObject("order/1");

    Change left =
        Scrub.of(
            wasScrubbedByFormat5
                ? change.setScrubbed(ScrubbedCommit.newBuilder().setCommit(bytes)).build()
                : change.setCommit(bytes).build());

    assertThat(Commit.parse(left.getScrubbed().getCommit()).copyOfWrites())
        .extracting(Entry::getKey)
        .containsExactly(decision);
    assertThat(Scrub.of(left)).isEqualTo(left);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveWritesOrDeletesTheResultOfAnOpaqueKey_theKeyIsNotLeft(boolean writes) {
    byte[] key = Rows.markedKeyResult(1000, "order/1", "ann@example.com");
    RowChange.Builder row = RowChange.newBuilder().setKey(ByteString.copyFrom(key));
    Change.Builder change = Change.newBuilder().setObject("order/1");

    Change left = Scrub.of(change.setRow(writes ? row.setValue(ByteString.EMPTY) : row).build());

    assertThat(left.getRow().getKey().toStringUtf8()).doesNotContain("ann@");
  }
}
