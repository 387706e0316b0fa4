package io.tenure.store.shard.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.store.shard.rows.HashedKeys;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Change;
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

  /** An early release made keys of this form of a caller and its key, and a host looks for them. */
  @Test
  void aKeyLooksLikeAnEarlyReleasesHash_itsMarkIsHashedToo_expectedToFail() {
    ByteString mark = ByteString.copyFrom(Rows.keyMark("order/1", "ann" + "0".repeat(40)));
    ObjectPiece piece =
        MARKED.toBuilder().setRows(0, ObjectPiece.Row.newBuilder().setKey(mark)).build();
    assertThat(Scrub.of(piece).getRows(0).getKey()).as("today's wrong outcome").isEqualTo(mark);
  }

  /** A host looks for other spellings of a key only if it finds such a mark. */
  @Test
  void anEarlyReleaseHasKeptAKeysQuotes_itsMarkIsHashedToo_expectedToFail() {
    ByteString quoted = ByteString.copyFrom(Rows.keyMark("order/1", "\"ann\""));
    ObjectPiece piece =
        MARKED.toBuilder().setRows(0, ObjectPiece.Row.newBuilder().setKey(quoted)).build();
    assertThat(Scrub.of(piece).getRows(0).getKey()).isEqualTo(quoted);
  }
}
