package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * A further attempt at a turn makes the calls that the first one made, or is told that it has not.
 */
class RepeatedInputsTest {
  static final List<String> TURNS =
      List.of("client", "alarm", "effect", "undelivered", "message", "callee");

  private static final String PAYER = "chooser/payer";

  static volatile boolean isAnotherProcess;

  private final Workbench bench = new Workbench(1, Chooser.class);
  private final SimNetwork network = bench.cluster.network;
  private SimNode owner;

  @BeforeEach
  void placeTheObjects() {
    isAnotherProcess = false;
    setValue("payer", 0);
    bench.home = "c";
    List.of("first", "second", "third", "rates", "mailer", "boss").forEach(it -> setValue(it, 0));
  }

  @ParameterizedTest
  @FieldSource("TURNS")
  void nextOwnerListsASetInAnotherOrder_itIsTheSameCall(String turn) {
    beginAndLoseTheAnswerOf("first", turn, "set");
    failOver(turn);

    assertFinishedWithCharges(1, 0);
  }

  @Test
  void nextOwnerPassesAListInAnotherOrder_itIsAnotherCall() {
    beginAndLoseTheAnswerOf("first", "alarm", "list");
    failOver("alarm");

    assertToldOfOtherCall();
  }

  @Test
  void firstCallCameFromAnOlderHost_aRepeatInTheSameOrderStillMatchesIt() {
    network.forger =
        (_, _, message) ->
            message instanceof Call call && call.hasOrigin()
                ? call.toBuilder()
                    .setOrigin(call.getOrigin().toBuilder().clearUnorderedFingerprint())
                    .build()
                : message;
    beginAndLoseTheAnswerOf("first", "alarm", "set");
    network.forger = (_, _, message) -> message;
    network.loses = _ -> false;
    bench.world.runFor(30_000);

    assertFinishedWithCharges(1, 0);
  }

  private void beginAndLoseTheAnswerOf(String callee, String turn, String way) {
    Set<Long> ids = new HashSet<>();
    network.loses =
        message -> {
          if (message instanceof Call call
              && call.hasOrigin()
              && call.getObject().equals("chooser/" + callee)) {
            ids.add(call.getId());
          }
          return message instanceof Reply reply
              && reply.getStatus() == Status.OK
              && ids.contains(reply.getId());
        };
    begin(turn, way);
    if (turn.equals("client")) {
      assertThat(billAsClient().code()).isEqualTo(Code.TIMEOUT);
    }
    bench.world.runFor(2500);
    assertThat(count(callee, "charges")).isOne();
  }

  private void begin(String turn, String way) {
    Result begun = bench.await(PAYER, "begin", Map.of("turn", turn, "way", way), "");
    owner = network.nodes.get(begun.owner());
  }

  private void failOver(String turn) {
    owner.kill();
    network.nodes.values().forEach(peer -> network.reset(owner, peer));
    network.loses = _ -> false;
    isAnotherProcess = true;
    bench.world.runFor(40_000);
    if (turn.equals("client")) {
      assertThat(billAsClient().code()).isEqualTo(Code.OK);
    }
  }

  private Result billAsClient() {
    return bench.await(PAYER, "bill", Map.of(), "key");
  }

  private void assertFinishedWithCharges(long first, long second) {
    assertThat(charges()).containsExactly(first, second);
    assertThat(count("payer", "finished")).isOne();
  }

  private void assertToldOfOtherCall() {
    assertThat(charges()).containsExactly(1L, 0L);
    assertThat(bench.call(PAYER, "failure", Map.of()).asString()).isEqualTo("key_reused");
  }

  private List<Long> charges() {
    return List.of(count("first", "charges"), count("second", "charges"));
  }

  private void setValue(String name, long value) {
    bench.call("chooser/" + name, "setValue", Map.of("value", value));
  }

  private long count(String name, String what) {
    return bench.call("chooser/" + name, "count", Map.of("what", what)).asLong();
  }
}
