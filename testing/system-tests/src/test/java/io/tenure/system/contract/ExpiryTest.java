package io.tenure.system.contract;

import static io.tenure.system.Problems.assertRefused;
import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.assertJson;
import static io.tenure.system.Quillroom.post;
import static io.tenure.system.Quillroom.totalOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What time takes away: an idle object's activation, and a key's result. */
class ExpiryTest {
  private static final Duration KEY_WINDOW = Duration.ofSeconds(5);

  @AutoClose
  private final Cluster cluster =
      Clusters.start(
          "expiry", "--", "--idle-release=1s", "--key-window=" + KEY_WINDOW.toSeconds() + "s");

  private final Client edge = cluster.edge("a");

  @Test
  void objectIsIdle_isReleasedAndComesBackAtAHigherEpoch() {
    Name counter = Name.fresh("counter");
    Reply before = edge.insist(add(counter, 5).withKey(Keys.opaque()));

    awaitRelease(counter);
    assertThat(cluster.admin().placementOf(counter).owner())
        .as("after being asked about")
        .isEmpty();
    Reply after = edge.send(add(counter, 1));

    assertJson(after.value(), "6");
    assertThat(after.epoch()).isGreaterThan(before.epoch());
  }

  @Test
  void quietRoomIsWrittenAgain_itsSubscribersStillHear() {
    Name chat = Name.fresh("chat");
    Name witness = Name.fresh("counter");
    try (Socket socket = cluster.edge("b").open(chat)) {
      assertHello(socket, 0);
      edge.send(post(chat, "before")).value();
      // Whether a watched room is released is the host's choice, so another object marks the time.
      for (int i = 0; i < 2; i++) {
        edge.send(add(witness, 1)).value();
        awaitRelease(witness);
      }

      cluster.edge("c").send(post(chat, "after")).value();

      assertEvent(socket, 1);
      assertThat(assertEvent(socket, 2).get("text").stringValue()).isEqualTo("after");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keyIsRepeatedPastItsWindow_expiresAndIsNeverAppliedAgain(boolean timed) {
    Name counter = Name.fresh("counter");
    long startNanos = System.nanoTime();
    Call call = add(counter, 1).withKey(timed ? Keys.timed() : Keys.opaque());

    Reply last =
        Patience.await("the key's expiry")
            .until(() -> edge.insist(call), reply -> !reply.body().strip().equals("1"));

    assertRefused(last, 422, "key_expired");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(KEY_WINDOW);
    awaitRelease(counter);
    assertRefused(edge.insist(call), 422, "key_expired");
    assertThat(totalOf(counter, edge)).isEqualTo(1);
  }

  @Test
  void timedKeyIsOlderThanTheWindowWhenFirstSeen_isRefused() {
    Name counter = Name.fresh("counter");
    String key = Keys.timed(Instant.now().minus(Duration.ofHours(2)));

    assertRefused(edge.insist(add(counter, 1).withKey(key)), 422, "key_expired");
    assertThat(totalOf(counter, edge)).isZero();
  }

  private void awaitRelease(Name object) {
    Patience.await("the release of " + object)
        .until(() -> cluster.admin().placementOf(object).owner().isEmpty());
  }
}
