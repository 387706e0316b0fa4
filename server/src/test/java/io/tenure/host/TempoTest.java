package io.tenure.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import org.junit.jupiter.api.Test;

class TempoTest {
  private final ManualLoop loop = new ManualLoop();
  private final Tempo tempo = new Tempo(loop, this::runTurns);
  private int events;

  @Test
  void whenTwoEdgesAsk_theSlowerSetsThePaceUntilItFallsSilent() {
    tempo.ask(edge("slow"), 100);
    tempo.ask(edge("quick"), 1000);

    runTurns();
    loop.runFor(500);

    assertThat(events).isBetween(50, 52);
    assertThat(tempo.hasLapsed()).isFalse();
    loop.runFor(200);
    assertThat(tempo.hasLapsed()).isTrue();
  }

  private void runTurns() {
    while (tempo.allowsTurn()) {
      events++;
      tempo.emitted(1);
    }
  }

  private static Subscriptions.Id edge(String node) {
    return new Subscriptions.Id(Address.edgeLane(node, 0), 1);
  }
}
