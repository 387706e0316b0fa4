package io.tenure.edge.http;

import static io.tenure.edge.http.Conversation.UPGRADE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Connection;
import io.tenure.api.DurableObject;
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
  void theTypeIsUnknown_theUpgradeIsRefused() {
    assertThat(open("nothing")).startsWith("HTTP/1.1 404");
  }

  private static String open(String type) {
    return new Conversation(new OneNode())
        .send("GET /v1/objects/" + type + "/x", "", UPGRADE)
        .hear();
  }
}
