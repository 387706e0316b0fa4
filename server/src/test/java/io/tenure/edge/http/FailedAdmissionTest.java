package io.tenure.edge.http;

import static io.tenure.edge.http.Conversation.UPGRADE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Connection;
import io.tenure.api.DurableObject;
import io.tenure.runtime.Outcome;
import org.junit.jupiter.api.Test;

/** A browser cannot read why an upgrade failed, so what no other request would show is a frame. */
class FailedAdmissionTest {
  public static final class Porter extends DurableObject {
    @Override
    protected void onConnect(Connection connection) {
      throw new IllegalStateException("a bug");
    }
  }

  @Test
  void onConnectFails_theSocketIsToldInAFrame() {
    assertThat(open("porter"))
        .startsWith("HTTP/1.1 101")
        .contains("{'t':'refused'", "'object_failed'")
        .doesNotContain("'hello'");
  }

  @Test
  void theObjectIsQuarantined_theClientIsToldToTryAgain() {
    var node = new OneNode();
    node.outcomes = _ -> new Outcome.Harmed("its code would not stop", /* stillRuns= */ true);
    assertThat(open(node, "porter")).contains("would not stop");

    assertThat(open(node, "porter"))
        .startsWith("HTTP/1.1 503")
        .contains("quarantined", "'retryable':true");
  }

  @Test
  void theTypeIsUnknown_theUpgradeIsRefused() {
    assertThat(open("nothing")).startsWith("HTTP/1.1 404");
  }

  private static String open(String type) {
    return open(new OneNode(), type);
  }

  private static String open(OneNode node, String type) {
    return new Conversation(node).send("GET /v1/objects/" + type + "/x", "", UPGRADE).hear();
  }
}
