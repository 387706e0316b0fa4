package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.Presence;
import io.tenure.api.ReadOnly;
import io.tenure.api.Undelivered;
import io.tenure.wire.Call;
import io.tenure.wire.WakeUp;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** No code of an activation runs before its first change of presence. */
class FirstPresenceTest {
  /** The first change of "a-b-c" calls "b-c", and those of "ping" and "pong" call each other. */
  public static final class Hall extends DurableObject {
    private final DurableLog<String> turns = log("turns", String.class);

    @Override
    protected void onPresence(Presence change) {
      note("first");
      if (name().contains("-")) {
        invite(name().split("-", 2)[1]);
      } else if (name().equals("ping") || name().equals("pong")) {
        invite(name().equals("ping") ? "pong" : "ping");
      }
    }

    @Override
    protected void onUndelivered(Undelivered message) {
      note("hook");
    }

    public void invite(String name) {
      object(Hall.class, name).call(Hall::note, "call");
    }

    public void post() {
      object(Hall.class, "absent").send("nothing", Map.of());
    }

    public void note(String text) {
      turns.append(text);
    }

    @ReadOnly
    public List<String> turns() {
      return turns.last(100);
    }
  }

  private final Workbench bench = new Workbench(1, Hall.class);

  @ParameterizedTest
  @ValueSource(strings = {"room-lobby", "room-waker"})
  void aCallWakesAnObjectWhoseHookCalls_itWaitsForTheHook(String room) {
    bench.call("hall/waker", "invite", Map.of("name", room));

    assertThat(turnsOf(room)).containsExactly("first", "call");
  }

  @Test
  void oneHookWakesAnothersObject_itWaitsToo() {
    for (int i = 0; i < 8; i++) {
      bench.call("hall/room-floor" + i + "-lobby", "note", Map.of("text", "awake"));

      assertThat(turnsOf("floor" + i + "-lobby")).containsExactly("first", "call");
    }
  }

  @Test
  void twoHooksCallEachOthersObjects_bothTakeEffectInTheEnd() {
    bench.send("hall/ping", "turns", Map.of(), "key", _ -> {});
    bench.world.runFor(30_000);

    assertThat(turnsOf("ping")).containsExactlyInAnyOrder("first", "call");
    assertThat(turnsOf("pong")).containsExactlyInAnyOrder("first", "call");
  }

  @Test
  void anObjectIsClaimedWithoutACall_theHookOfItsOutboxWaits() {
    bench.cluster.network.loses =
        it -> it instanceof Call call && call.getMethod().equals("nothing");
    bench.call("hall/room", "post", Map.of());
    bench.cluster.network.loses = WakeUp.class::isInstance;
    bench.restartHosts();
    bench.cluster.claimAhead(
        "hall/room", bench.cluster.edges.getFirst(), bench.cluster.hosts.getFirst());
    bench.world.runFor(30_000);

    assertThat(turnsOf("room")).containsExactly("first", "first", "hook");
  }

  private List<String> turnsOf(String name) {
    return bench
        .call("hall/" + name, "turns", Map.of())
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }
}
