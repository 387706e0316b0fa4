package io.tenure.coordinator.purges;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Purge;
import io.tenure.wire.Wish;
import java.util.List;
import org.junit.jupiter.api.Test;

class PurgeWishesTest {
  private ClusterMap map = ClusterMap.newBuilder().setFormat(Formats.NEWEST).build();

  @Test
  void aPurgeThatIsOverIsWishedAgain_itsRoundHasNoObjects() {
    assertThat(purge(1)).containsExactly("order/1");
    assertThat(purge(2)).containsExactly("order/1");

    assertThat(purge(1)).isEmpty();
  }

  @Test
  void manyPurgesAreMade_theMapKeepsOnlyTheLatestIds() {
    for (long id = 1; id <= 200; id++) {
      assertThat(purge(id)).isNotEmpty();
    }

    assertThat(map.getRecentPurgesList()).hasSize(128).endsWith(200L);
  }

  /** Returns the objects of its round, which then ends. */
  private List<String> purge(long id) {
    var wishes = new PurgeWishes();
    Purge.Builder purge = Purge.newBuilder().setId(id).addObjects("order/1").addErasures(1);
    assertThat(wishes.consider(Wish.newBuilder().setPurge(purge).build(), new Layout(map)))
        .isEmpty();
    ClusterMap amended = wishes.amend(map);
    map = amended.toBuilder().clearPurges().build();
    return amended.getPurges(0).getObjectsList();
  }
}
