package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Unsubscribe;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A socket that its object has closed is gone, whatever its client does. */
class ClosedSocketTest {
  private static final String CLUB = "/v1/objects/club/c";

  private final OneNode node = new OneNode();
  private final RawClient pest = new RawClient(node, 1 << 20);
  private final List<Runnable> heldSubscriptions = new ArrayList<>();
  private long subscription;

  @Test
  void itIsClosedWhileItsLaneIsBetweenTwoSubscriptions_itIsClosedWithTheNext() {
    node.network =
        (message, delivery) -> {
          if (message instanceof Reply reply && reply.getSubscribed()) {
            subscription = reply.getId();
          }
          node.loop.execute(delivery);
        };
    String id = join(pest);
    node.network =
        (message, delivery) -> {
          if (message instanceof Call call && call.hasSubscribe()) {
            heldSubscriptions.add(delivery);
          } else {
            node.loop.execute(delivery);
          }
        };
    // This is what a host says when it has refused a call of that lane for overload.
    node.lane.receive(
        Address.host("a-1"), Unsubscribe.newBuilder().setSubscription(subscription).build());

    kick(id);
    assertThat(pest.hear()).doesNotContain("kicked");
    heldSubscriptions.forEach(node.loop::execute);

    assertThat(pest.hear()).containsOnlyOnce("kicked");
  }

  @Test
  void itIgnoresTheCloseFrame_itLeavesTheViewsAllTheSame() {
    var watcher = new RawClient(node, 1 << 20);
    join(watcher);
    String id = join(pest);
    node.loop.runFor(2000);
    assertThat(latestView(watcher)).contains(id);

    kick(id);
    pest.hear();
    node.loop.runFor(2000);

    assertThat(pest.channel.isOpen()).isTrue();
    assertThat(latestView(watcher)).doesNotContain(id);
  }

  private static String join(RawClient client) {
    return client
        .openSocket(CLUB + "?password=secret&presence", "")
        .replaceFirst("(?s).*?\"id\":\"(.*?)\".*", "$1");
  }

  private void kick(String id) {
    String body = "{\"socket\":\"" + id + "\"}";
    String head = "POST " + CLUB + "/kick HTTP/1.1\r\nContent-Length: " + body.length();
    assertThat(new RawClient(node, 1 << 20).send(head + "\r\n\r\n" + body))
        .startsWith("HTTP/1.1 200");
  }

  private static String latestView(RawClient client) {
    String heard = client.hear();
    return heard.substring(heard.lastIndexOf("\"presence\""));
  }
}
