package io.tenure.host.rooms;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import org.junit.jupiter.api.Test;

class EventRateLimiterTest {
  private final ManualLoop loop = new ManualLoop();
  private final EventRateLimiter eventRate = new EventRateLimiter(loop, this::runTurns);
  private int events;

  @Test
  void whenTwoEdgesAsk_theSlowerSetsThePaceUntilItFallsSilent() {
    eventRate.ask(edge("slow"), 100);
    eventRate.ask(edge("quick"), 1000);

    runTurns();
    loop.runFor(500);

    assertThat(events).isBetween(50, 52);
    assertThat(eventRate.hasLapsed()).isFalse();
    loop.runFor(200);
    assertThat(eventRate.hasLapsed()).isTrue();
  }

  private void runTurns() {
    while (eventRate.allowsTurn()) {
      events++;
      eventRate.emitted(1);
    }
  }

  private static Subscriptions.Id edge(String node) {
    return new Subscriptions.Id(Address.edgeLane(node, 0), 1);
  }
}
