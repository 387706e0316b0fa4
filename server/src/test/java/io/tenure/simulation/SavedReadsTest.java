package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which reads wait for a write that is not yet known to be saved, and which pass over it. */
class SavedReadsTest {
  public static final class Cached extends DurableObject {
    private final Cell<Long> stored = cell("total", 0L);
    private long total = stored.get();

    public void add() {
      stored.set(++total);
    }

    @ReadOnly
    public long total() {
      return total;
    }
  }

  public static final class Brief extends DurableObject {
    private final Cell<Long> total = cell("total", 0L);

    public void add() {
      total.update(it -> it + 1);
      if (total.get() == 3) {
        deleteObject();
      }
    }

    @ReadOnly
    public long total() {
      return total.get();
    }
  }

  @Test
  void anotherClientsWriteIsUnsaved_aReadGetsTheStateBeforeItAtOnce() {
    var scene = new UnsavedWrite(Till.class, "till/x");
    for (long total = scene.saved; total < 8; total++) {
      scene.add();
      assertThat(scene.read()).isCompletedWithValue(Long.toString(total));
      scene.mend();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void writeHasShownElsewhere_aLaterReadHasIt(long scenario) {
    UnsavedWrite.run(scenario);
  }

  @Test
  void typeHasAPlainField_aReadWaits() {
    assertReadWaitsAndGets("3", new UnsavedWrite(Cached.class, "cached/x"));
  }

  @Test
  void writeDeletesTheObject_aReadWaits() {
    assertReadWaitsAndGets("0", new UnsavedWrite(Brief.class, "brief/x"));
  }

  @Test
  void noReadHasMetAWriteForLong_theSavedStateIsGivenUp() {
    var scene = new UnsavedWrite(Till.class, "till/x");
    scene.bench.world.runFor(10_000);

    assertReadWaitsAndGets("3", scene);
  }

  private static void assertReadWaitsAndGets(String total, UnsavedWrite scene) {
    scene.add();
    CompletableFuture<String> read = scene.read();
    assertThat(read).isNotDone();

    scene.mend();

    assertThat(read).isCompletedWithValue(total);
  }
}
