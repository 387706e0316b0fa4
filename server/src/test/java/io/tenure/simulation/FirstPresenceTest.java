package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.Presence;
import io.tenure.api.ReadOnly;
import io.tenure.api.Undelivered;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.runtime.Application;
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
  /** The hook of a hall with a name such as "sends-X" or "calls-X" does that to X. */
  public static final class Hall extends DurableObject {
    private final DurableLog<String> turns = log("turns", String.class);

    @Override
    protected void onPresence(Presence change) {
      note("first");
      String[] parts = name().split("-", 2);
      switch (parts[0]) {
        case "sends" -> object(Hall.class, parts[1]).send(Hall::note, "message");
        case "calls" -> invite(parts[1]);
        case "reads" -> object(Hall.class, parts[1]).independently().call(Hall::turns);
        case "catches" -> {
          try {
            invite(parts[1]);
          } catch (Throwable _) {
            note("caught");
          }
        }
        default -> {}
      }
    }

    public void tell(String name) {
      object(Hall.class, name).send(Hall::note, "message");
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

  interface Mended {
    final class Hall extends DurableObject {
      private final DurableLog<String> turns = log("turns", String.class);

      public void note(String text) {
        turns.append(text);
      }

      @ReadOnly
      public List<String> turns() {
        return turns.last(100);
      }
    }
  }

  private final Workbench bench = new Workbench(1, Hall.class);

  @Test
  void theHookSendsToTheObjectThatWokeIt_itComesFirst() {
    bench.call("hall/waker", "invite", Map.of("name", "sends-waker"));
    bench.world.runFor(5000);

    assertThat(turnsOf("sends-waker")).startsWith("first", "call");
    assertThat(turnsOf("waker")).contains("message");
  }

  @ParameterizedTest
  @ValueSource(strings = {"calls-waker", "calls-lobby", "reads-lobby", "catches-waker"})
  void theFirstChangeCalls_noCodeRunsAndEveryCallerIsToldWhy(String room) {
    Result ofObject = bench.await("hall/waker", "invite", Map.of("name", room), "a");
    Result ofClient = bench.await("hall/" + room, "note", Map.of("text", "call"), "b");

    assertThat(List.of(ofObject, ofClient))
        .allSatisfy(
            result -> {
              assertThat(result.code()).isEqualTo(Code.OBJECT_FAILED);
              assertThat(result.value().toStringUtf8()).contains("Use send in place of call");
            });
    assertThat(turnsOf("waker")).doesNotContain("call");
    assertThat(turnsOf("lobby")).doesNotContain("call");
  }

  @Test
  void theFirstChangeCalls_aMessageWaitsForMendedCode() {
    bench.call("hall/waker", "tell", Map.of("name", "calls-lobby"));
    bench.world.runFor(10_000);

    Application mended = Application.of(Mended.Hall.class);
    bench.cluster.otherTypes = mended::type;
    bench.restartHosts();
    bench.world.runFor(60_000);

    assertThat(turnsOf("calls-lobby")).containsExactly("message");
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
