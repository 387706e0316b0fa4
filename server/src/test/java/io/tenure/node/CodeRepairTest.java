package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Application;
import io.tenure.runtime.Jars;
import io.tenure.runtime.TestObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CodeRepairTest {
  private static final String SOURCE =
      """
      public static class Breaker extends DurableObject {
        public void own() { throw new NoClassDefFoundError("Could not initialize class App$Breaker"); }
        public void shared() { throw new NoClassDefFoundError("Could not initialize class java.util.Formatter"); }
      }
      """;

  @TempDir Path folder;

  private Application types;
  private CodeRepair repair;
  private int reloads;
  private boolean hasTooManyStuckTurns;

  @BeforeEach
  void load() throws IOException {
    types = Application.load(List.of(Jars.compile(folder, "App", SOURCE, "-g")));
    repair = new CodeRepair(() -> List.of(types), () -> reloads++, () -> hasTooManyStuckTurns, 0);
  }

  @Test
  void damageToTheJarsClasses_isMendedAtMostOnceAMinute() {
    for (int seconds : new int[] {0, 1, 59}) {
      run("own");
      repair.look(Duration.ofSeconds(seconds).toNanos());
      assertThat(reloads).isEqualTo(1);
    }
    repair.look(Duration.ofMinutes(1).toNanos());
    repair.look(Duration.ofMinutes(2).toNanos());
    assertThat(reloads).isEqualTo(2);
    assertThat(repair.impairment()).isEmpty();
  }

  @Test
  void brokenSharedClass_impairsTheHostThroughAReload() {
    run("shared");
    run("own");
    repair.look(0);
    repair.look(1);
    assertThat(reloads).isEqualTo(1);
    assertThat(repair.impairment().orElseThrow()).contains("java.util.Formatter");
  }

  @Test
  void tooManyStuckTurns_impairTheHostUntilTheyEnd() {
    hasTooManyStuckTurns = true;
    repair.look(0);
    assertThat(repair.impairment().orElseThrow()).contains("would not stop");
    hasTooManyStuckTurns = false;
    repair.look(1);
    assertThat(repair.impairment()).isEmpty();
  }

  private void run(String method) {
    new TestObject(types.type("breaker").orElseThrow()).run(method);
  }
}
