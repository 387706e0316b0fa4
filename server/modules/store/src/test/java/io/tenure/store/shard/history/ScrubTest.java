package io.tenure.store.shard.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.legacy.OldKeys;
import io.tenure.store.shard.rows.HashedKeys;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Change;
import io.tenure.wire.KeySpellings;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.RowChange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScrubTest {
  private static final ByteString MARK =
      ByteString.copyFrom(Rows.keyMark("order/1", "ann@example.com"));
  private static final ObjectPiece MARKED =
      ObjectPiece.newBuilder()
          .setObject("order/1")
          .addRows(ObjectPiece.Row.newBuilder().setKey(MARK))
          .build();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveWritesOrDeletesTheResultOfAnOpaqueKey_theKeyIsNotLeft(boolean writes) {
    byte[] key = Rows.markedKeyResult(1000, "order/1", "ann@example.com");
    RowChange.Builder row = RowChange.newBuilder().setKey(ByteString.copyFrom(key));
    Change.Builder change = Change.newBuilder().setObject("order/1");

    Change left = Scrub.of(change.setRow(writes ? row.setValue(ByteString.EMPTY) : row).build());

    assertThat(left.getRow().getKey().toStringUtf8()).doesNotContain("ann@");
  }

  @Test
  void aPurgeWithdrawsTheResultOfAnErasedLife_itsKeyIsNotLeft() {
    byte[] key = Rows.markedKeyResult(1000, "order/1", "ann@example.com");
    RowChange.Builder row = RowChange.newBuilder().setKey(ByteString.copyFrom(key));
    Change withdrawal = Change.newBuilder().setObject("order/1").setRow(row).build();

    assertThat(Scrub.ofEarlierLives(withdrawal, 1).getRow().getKey().toStringUtf8())
        .doesNotContain("ann@");
  }

  @Test
  void anObjectHasGoneIntoAJurisdiction_noMarkSpellsOutItsKeys() {
    RowChange.Builder row = RowChange.newBuilder().setKey(MARK).setValue(ByteString.EMPTY);
    Change arrival = Change.newBuilder().setObject("order/1").setRow(row).build();

    assertThat(Scrub.ofDeparted(MARKED).getRowsList()).isEmpty();
    assertThat(Scrub.ofDeparted(arrival).getRow().getKey().toStringUtf8()).doesNotContain("ann@");
  }

  @Test
  void anObjectIsErased_itsMarksBecomeHashes() {
    ByteString hash = HashedKeys.hashOf("ann@example.com", HashedKeys.newDigest());
    Change.Builder change = Change.newBuilder().setObject("order/1");
    RowChange.Builder row = RowChange.newBuilder().setKey(MARK);
    Change deletion = change.setRow(row).build();
    Change arrival = change.setRow(row.setValue(ByteString.EMPTY)).build();

    assertThat(List.of(Scrub.of(MARKED), Scrub.ofEarlierLives(MARKED, 1)))
        .containsOnly(MARKED.toBuilder().clearRows().setKeyHashes(hash).build());
    assertThat(Scrub.of(arrival).getRow().getKey().toByteArray())
        .isEqualTo(Rows.hashedMark("order/1", hash));
    assertThat(Scrub.ofEarlierLives(deletion, 1).getRow().getKey().toStringUtf8())
        .doesNotContain("ann@");
  }

  /** A host looks for an early release's keys only if it finds a mark of such a form. */
  @ParameterizedTest
  @ValueSource(strings = {"ann0000000000000000000000000000000000000000", "\"ann\""})
  void aKeyHasAnEarlyReleasesForm_itIsHashed_andAMarkOfThatFormStandsIn(String key) {
    ByteString mark = ByteString.copyFrom(Rows.keyMark("order/1", key));
    ByteString hash = HashedKeys.hashOf(key, HashedKeys.newDigest());
    RowChange.Builder row = RowChange.newBuilder().setKey(mark).setValue(ByteString.EMPTY);

    ObjectPiece left =
        Scrub.of(MARKED.toBuilder().setRows(0, ObjectPiece.Row.newBuilder().setKey(mark)).build());
    Change arrival = Scrub.of(Change.newBuilder().setObject("order/1").setRow(row).build());

    assertThat(left.getKeyHashes()).isEqualTo(hash);
    String standIn = HashedKeys.keyInMark(left.getRows(0).getKey()).orElseThrow();
    assertThat(standIn).doesNotContain("ann");
    assertThat(OldKeys.mayBeCallersHash(standIn)).isEqualTo(OldKeys.mayBeCallersHash(key));
    assertThat(KeySpellings.usual(standIn).equals(standIn))
        .isEqualTo(KeySpellings.usual(key).equals(key));
    assertThat(arrival.getRow().getKey().toByteArray()).isEqualTo(Rows.hashedMark("order/1", hash));
    assertThat(arrival.getRow().getStandIn().getKey()).isEqualTo(left.getRows(0).getKey());
    assertThat(Scrub.of(left)).isEqualTo(left);
    assertThat(Scrub.of(arrival)).isEqualTo(arrival);
  }
}
