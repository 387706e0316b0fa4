package io.tenure.host.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.flow.Limiter;
import io.tenure.flow.NodeBudget;
import io.tenure.host.state.HostBudgets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OutputGateTest {
  private final Limiter limiter =
      HostBudgets.of(1 << 30, new NodeBudget(1 << 30)).output().newLimiter();
  private final List<Long> sent = new ArrayList<>();
  private final List<Long> abandoned = new ArrayList<>();
  private boolean isValid = true;
  private final OutputGate gate = new OutputGate(() -> isValid, limiter);

  @Test
  void howeverManyBatchesAreInFlight_eachOutputLeavesWithItsOwn() {
    long held = 0;
    long applied = 0;
    for (int inFlight : new int[] {1, 3, 2, 40, 7, 300, 0}) {
      for (; held < applied + inFlight; held++) {
        hold(held + 1, held + 1);
      }
      applied += Math.ceilDiv(held - applied, inFlight == 0 ? 1 : 2);
      gate.release(applied);
      assertThat(sent).isEqualTo(LongStream.rangeClosed(1, applied).boxed().toList());
    }
    assertThat(gate.isEmpty()).isTrue();
    assertThat(limiter.bytes()).isZero();
  }

  @Test
  void whileTheTenancyHasRunOut_nothingLeaves_andNothingOvertakesAfterwards() {
    hold(1, 10);
    hold(3, 30);
    isValid = false;
    gate.release(1);
    hold(1, 11);
    isValid = true;
    hold(1, 12);
    assertThat(sent).isEmpty();
    assertThat(limiter.bytes()).isGreaterThanOrEqualTo(30_000);

    gate.release(2);
    hold(2, 20);
    assertThat(sent).containsExactly(10L, 11L, 12L, 20L);

    gate.abandon();
    assertThat(abandoned).containsExactly(30L);
    assertThat(limiter.bytes()).isZero();
  }

  private void hold(long batch, long name) {
    gate.hold(
        batch,
        new OutputGate.Output() {
          @Override
          public int bytes() {
            return 10_000;
          }

          @Override
          public void send() {
            sent.add(name);
          }

          @Override
          public void abandon() {
            abandoned.add(name);
          }
        });
  }
}
