package io.tenure.host.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Address;
import org.junit.jupiter.api.Test;

class EdgeQuotasTest {
  private final EdgeQuotas quotas = new EdgeQuotas(100);

  private static Address site(String name, String gateway) {
    return new Address(name, Address.edgeLane(name, 0).mailbox(), gateway);
  }

  @Test
  void oneSiteLeavesRoomForItsNeighbours_butTheirGatewayCannotSpeakForEverMore() {
    quotas.charge(site("lisbon", "gateway"), 100);
    assertThat(quotas.hasRoomFor(site("lisbon", "other"), 1)).isFalse();
    assertThat(quotas.hasRoomFor(site("porto", "gateway"), 100)).isTrue();

    quotas.charge(site("porto", "gateway"), 100);
    assertThat(quotas.hasRoomFor(site("faro", "gateway"), 1)).isFalse();
    assertThat(quotas.hasRoomFor(site("faro", "other"), 100)).isTrue();
  }
}
