package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A room hears of a closed connection in a later task, and may seat its socket before then. */
class AbandonedUpgradeTest {
  @ParameterizedTest
  @ValueSource(strings = {"counter", "porter"})
  void theOwnerAnswersJustAfterTheClientHangsUp_theEdgeGoesOn(String type) throws Exception {
    var node = new OneNode();
    var client = new RawClient(node, 1 << 20);
    String target = "/v1/objects/" + type + "/x";
    client.sendOnly("GET " + target + " HTTP/1.1\r\n" + RawClient.UPGRADE_HEADERS + "\r\n");
    client.wire.settle();
    var answer = new FutureTask<Void>(() -> node.loop.runFor(2000), null);
    client.channel.closeFuture().addListener(_ -> answer.run());

    client.wire.hangUp();

    answer.get();
    assertThat(client.wire.received()).isEmpty();
    var next = new RawClient(client);
    assertThat(next.openSocket(target, "")).startsWith("HTTP/1.1 101");
    next.wire.hangUp();
  }
}
