package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.admission.Budget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldingsTest {
  private final List<String> shed = new ArrayList<>();
  private long nowNanos;
  private final Budget budget = new Budget(20_000, 100_000, 150_000);
  private final Holdings holdings = new Holdings(budget, () -> nowNanos);

  @Test
  void allAreBrisk_theOneThatGrewGoes() {
    holdings.hold(named("first"), 90_000);
    holdings.hold(named("second"), 20_000);

    assertThat(shed).containsExactly("second");
    assertThat(holdings.bytes()).isEqualTo(90_000);
  }

  @Test
  void oneTrickles_itGoesHoweverLatelyItSent() {
    Holdings.Holder trickler = named("trickler");
    holdings.hold(trickler, 90_000);
    nowNanos += SECONDS.toNanos(3);
    holdings.hold(trickler, 90_001);
    holdings.hold(named("brisk"), 20_000);

    assertThat(shed).containsExactly("trickler");
  }

  @Test
  void smallRequestTipsTheScale_itStays() {
    holdings.hold(named("large"), 100_000);
    holdings.hold(named("small"), 500);

    assertThat(shed).isEmpty();
  }

  @Test
  void anotherLoopHoldsMuch_thisOneHasLessRoom() {
    new Holdings(budget, () -> nowNanos).hold(named("elsewhere"), 100_000);
    holdings.hold(named("first"), 40_000);
    holdings.hold(named("second"), 40_000);

    assertThat(shed).containsExactly("second");
  }

  private Holdings.Holder named(String name) {
    return () -> shed.add(name);
  }
}
