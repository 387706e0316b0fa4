package io.tenure.simulation;

import static io.tenure.simulation.Actor.add;
import static io.tenure.simulation.Actor.call;
import static io.tenure.simulation.Actor.deed;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.simulation.Actor.Deed;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wrong clock gives no turn a stale answer, and keeps none from its locks. */
class CallsWithWrongClocksTest {
  private final Workbench bench = new Workbench(1, Cashier.class);
  private final SimNetwork network = bench.cluster.network;
  private final SimNode farHost = network.nodes.get("c-host");

  @BeforeEach
  void startTheObjects() {
    bench.cluster.checksLeases = false;
    play("near");
    play("x");
    bench.home = "c";
    play("far");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "read independently", "try"})
  void aWritingTurnReachesAReplacedOwner_itGetsNoStaleAnswer(String kind) {
    farHost.stopClocks();
    List<SimNode> others =
        network.nodes.values().stream().filter(it -> !it.equals(farHost)).toList();
    others.forEach(other -> network.cut(other, farHost));
    bench.cluster.stores.forEach(store -> network.cut(farHost, store));
    assertThat(bench.insist("cashier/far", "play", script(add())).code()).isEqualTo(Code.OK);
    bench.cluster.hosts.stream().filter(others::contains).forEach(it -> network.mend(it, farHost));
    sendCallsToTheOldOwner();

    Result result =
        bench.await(
            "cashier/near",
            "play",
            script(deed(kind, "far", deed("total"), deed("reject"))),
            "key");

    assertThat(result.code() == Code.OK ? result.value().toStringUtf8() : result.code().word)
        .contains("timeout");
  }

  @ParameterizedTest
  @ValueSource(longs = {-600_000, 600_000})
  void oneHostsWallClockIsWrong_turnsOfBothHostsGetTheLock(long errorMillis) {
    farHost.setWallError(errorMillis);
    bench.world.runFor(5000);
    boolean isFarBusy = errorMillis < 0;
    bench.home = isFarBusy ? "c" : "a";
    for (int i = 0; i < 8; i++) {
      play("busy" + i);
      keepCalling("busy" + i);
    }

    for (int i = 0; i < 5; i++) {
      assertThat(
              bench
                  .await(
                      isFarBusy ? "cashier/near" : "cashier/far",
                      "play",
                      script(call("x", add())),
                      "")
                  .code())
          .isEqualTo(Code.OK);
    }
  }

  private void keepCalling(String name) {
    bench.send(
        "cashier/" + name,
        "play",
        script(call("x", add())),
        "",
        _ -> bench.world.after(0, () -> keepCalling(name)));
  }

  /** A router takes a reply only from the host that it thinks it has asked. */
  private void sendCallsToTheOldOwner() {
    Map<Long, Address> meantFor = new HashMap<>();
    network.loses = Call.getDefaultInstance()::equals;
    network.forger =
        (from, to, message) -> {
          if (message instanceof Call call
              && call.hasOrigin()
              && call.getObject().equals("cashier/far")) {
            meantFor.put(call.getId(), to);
            deliver(from, Address.host(farHost.id()), call);
          } else if (message instanceof Reply reply && meantFor.containsKey(reply.getId())) {
            deliver(meantFor.get(reply.getId()), to, reply);
          } else {
            return message;
          }
          return Call.getDefaultInstance();
        };
  }

  private void deliver(Address from, Address to, Message message) {
    SimNetwork.Forger forger = network.forger;
    network.forger = (_, _, meant) -> meant;
    network.outbox(from).send(to, message);
    network.forger = forger;
  }

  private void play(String name) {
    bench.call("cashier/" + name, "play", script());
  }

  private static Map<String, ?> script(Deed... script) {
    return Map.of("script", List.of(script));
  }
}
