package io.tenure.runtime.values;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.shapes.ShapeHistory;
import org.junit.jupiter.api.Test;

class ServerConstantsTest {
  static final class Board {
    static final Board EMPTY = new Board();
    int moves;
  }

  @Test
  void classIsTheServersOwn_itsJarIsNotSearchedForConstants() {
    assertThat(CopiedConstants.of(ShapeHistory.EMPTY.getClass())).isNull();
    assertThat(CopiedConstants.of(Board.EMPTY.getClass())).isNotNull();
  }
}
