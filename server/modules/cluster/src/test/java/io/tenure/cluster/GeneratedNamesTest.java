package io.tenure.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class GeneratedNamesTest {
  private final GeneratedNames names = new GeneratedNames("one");
  private final String name = names.generate(_ -> 70_000, new Random(1));

  @Test
  void nameWasGeneratedHere_itLeadsToItsShardWhateverPrecedesIt() {
    assertThat(names.shardOf(name)).isEqualTo(70_000);
    assertThat(names.shardOf("chat/team-7" + name)).isEqualTo(70_000);
  }

  @Test
  void nameWasGeneratedByAnotherCluster_itIsOrdinary() {
    assertThat(new GeneratedNames("two").shardOf(name)).isZero();
  }

  @Test
  void anyCharacterIsChangedOrMissing_theNameIsOrdinary() {
    for (int i = 0; i < name.length(); i++) {
      for (String other : new String[] {"", "A", "B", "=", "é", "~"}) {
        String changed = name.substring(0, i) + other + name.substring(i + 1);
        assertThat(names.shardOf("chat/" + changed)).isEqualTo(changed.equals(name) ? 70_000 : 0);
      }
    }
  }
}
