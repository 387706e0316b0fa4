package io.tenure.store.shard.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.store.shard.backups.MovedObjects;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A backup has two copies of one object. */
class ForkedObjectsTest {
  private static final String OBJECT = "account/x";

  private final MovedObjects moved = new MovedObjects();
  private final Map<Integer, ExportPage> pages = new TreeMap<>();

  @Test
  void oneWasSetAside_onlyTheOtherIsRestored() {
    add(2, Lease.newBuilder().setSequence(1));
    add(4, Lease.newBuilder().setSequence(9).setMoves(2).setMovedTo(2).setIsSecondCopy(true));

    assertThat(shardsRestoredFrom(/* home= */ 7)).containsExactly(2);
    assertThat(moved.forked.warnings()).singleElement().asString().contains(OBJECT, "from shard 4");
  }

  @Test
  void neitherWasSetAside_theDirectoryDecides() {
    add(2, Lease.newBuilder().setSequence(1));
    add(4, Lease.newBuilder().setSequence(9).setMoves(1));

    assertThat(shardsRestoredFrom(/* home= */ 2)).containsExactly(2);
    assertThat(moved.homeOf(OBJECT, 2)).isEqualTo(2);
    assertThat(moved.forked.warnings()).singleElement().asString().contains("from shard 4");
  }

  @Test
  void theDirectoryNamesNeither_theLongerHistoryIsRestored_andTheWarningSaysSo() {
    add(2, Lease.newBuilder().setSequence(1));
    add(4, Lease.newBuilder().setSequence(9));

    assertThat(shardsRestoredFrom(/* home= */ 7)).containsExactly(4);
    assertThat(moved.forked.warnings()).singleElement().asString().contains("names neither");
  }

  @Test
  void oneIsOnlyArrivingInAMove_thereIsNoWarning() {
    add(2, Lease.newBuilder().setSequence(1).setMoves(1).setLeavingTo(4));
    add(4, Lease.newBuilder().setSequence(1).setMoves(1).setIncomingPieces(1));

    assertThat(shardsRestoredFrom(/* home= */ 2)).containsExactly(2);
    assertThat(moved.forked.warnings()).isEmpty();
  }

  private void add(int shard, Lease.Builder lease) {
    ObjectPiece.Builder piece =
        ObjectPiece.newBuilder()
            .setObject(OBJECT)
            .setLease(lease.build().toByteString())
            .addRows(ObjectPiece.Row.newBuilder().setKey(ByteString.copyFrom(Rows.state(OBJECT))));
    pages.put(shard, ExportPage.newBuilder().addPieces(piece).build());
  }

  private List<Integer> shardsRestoredFrom(int home) {
    pages.forEach(moved::note);
    if (moved.forked.needsSecondLook()) {
      ExportPage.Builder directory = ExportPage.newBuilder();
      directory.addHomesBuilder().setObject(OBJECT).setShard(home);
      moved.forked.noteAgain(1, directory.build());
      pages.forEach(moved.forked::noteAgain);
      moved.forked.choose();
    }
    ObjectPiece nothing = ObjectPiece.newBuilder().setObject(OBJECT).build();
    return pages.keySet().stream()
        .filter(shard -> !moved.settled(shard, pages.get(shard).getPieces(0)).equals(nothing))
        .toList();
  }
}
