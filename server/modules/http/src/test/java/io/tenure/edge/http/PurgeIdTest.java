package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.EraseRequest;
import io.tenure.wire.Erased;
import io.tenure.wire.Erased.Stage;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PurgeIdTest {
  @Test
  void aFinalPurgeIsOrderedAgain_itHasTheSameId_unlessItIsForAnotherErasure() {
    assertThat(idOf(Stage.DONE, 1, true))
        .isEqualTo(idOf(Stage.DONE, 1, true))
        .isNotEqualTo(idOf(Stage.DONE, 2, true));
  }

  @Test
  void aPurgeIsNotFinalOrHasNoObjects_itIsANewOneEachTime() {
    assertThat(idOf(Stage.UNFINISHED, 1, true)).isNotEqualTo(idOf(Stage.UNFINISHED, 1, true));
    assertThat(idOf(Stage.DONE, 1, false)).isNotEqualTo(idOf(Stage.DONE, 1, false));
  }

  private static long idOf(Stage stage, long erasures, boolean needsPurge) {
    return EraseRoute.idOfPurge(
        EraseRequest.newBuilder().setCommand(7).setCluster(1).build(),
        Map.of("order/1", new Erased(stage, erasures, /* hadNoState= */ false, needsPurge)));
  }
}
