package io.tenure.runtime.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExcusedCopiesTest {
  private final List<byte[]> kept = new ArrayList<>();
  private final List<Long> chargedMebibytes = new ArrayList<>();

  @Test
  void onlyWhatIsAllocatedOutsideAnExcuseIsCharged() throws InterruptedException {
    var thread =
        new TurnThread(
            "turn",
            () -> {
              allocate();
              TurnThread.beginExcuse();
              allocate();
              TurnThread.beginExcuse();
              allocate();
              TurnThread.endExcuse();
              allocate();
              TurnThread.endExcuse();
              allocate();
            });
    thread.start();
    thread.join();

    assertThat(chargedMebibytes).containsExactly(4L, 4L, 4L, 8L, 12L);
    assertThat(kept).hasSize(5);
  }

  private void allocate() {
    kept.add(new byte[4 << 20]);
    chargedMebibytes.add(((TurnThread) Thread.currentThread()).chargedBytes() >> 20);
  }
}
