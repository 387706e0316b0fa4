package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.MoveRequest;
import io.tenure.wire.Question;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whoever has an edge's key names a shard that is not the object's home. */
class WrongShardTest {
  private static final int HOME = 2;
  private static final int ELSEWHERE = 3;
  private static final Address FORGER = Address.edgeLane("c-edge", 9);

  private final Workbench bench = new Workbench(1, Club.class);
  private final SimCluster cluster = bench.cluster;
  private final List<Message> answers = new ArrayList<>();

  WrongShardTest() {
    cluster.hostsDoubtPeers = true;
    for (SimNode host : cluster.hosts) {
      host.kill();
      host.start();
    }
    cluster.edges.getLast().mailboxes.put(FORGER.mailbox(), (_, it) -> answers.add(it));
    bench.world.runFor(5000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inACall_noSecondCopyRuns(boolean isGenerated) {
    String object = writtenObject(isGenerated);
    Call.Builder call = Call.newBuilder().setObject(object).setShard(ELSEWHERE).setChosen(true);
    call.setMethod("append")
        .setArguments(ByteString.copyFromUtf8("{\"mark\":2,\"padBytes\":0,\"refuse\":false}"));

    forge(Address.host("c-host"), call.build());

    assertThat(answers).extracting(it -> ((Reply) it).getStatus()).containsExactly(Status.NOT_HERE);
    assertIsUnchanged(object);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inAMove_noEmptyObjectReplacesTheRealOne(boolean isGenerated) {
    String object = writtenObject(isGenerated);
    MoveRequest.Builder move = MoveRequest.newBuilder().setToShard(HOME).setMoves(0);
    Question question = Question.newBuilder().setObject(object).setMove(move).build();

    cluster.stores.forEach(store -> forge(Address.replica(store.id(), ELSEWHERE), question));

    assertIsUnchanged(object);
  }

  @Test
  void anHonestEdgeMovesAnObjectThatWasNeverWritten_itIsServedWhereItArrives() {
    for (String object : List.of("tape/x", generatedName())) {
      for (String region : List.of("a", "c", "a", "c")) {
        List<Result> results = new ArrayList<>();
        cluster.laneOf(cluster.edges.getFirst()).move(object, region, results::add);
        bench.world.runFor(5000);
        assertThat(results).extracting(Result::code).containsExactly(Code.OK);
        assertThat(bench.call(object, "read", Map.of())).isEmpty();
      }
      append(object);
      assertIsUnchanged(object);
    }
  }

  private String generatedName() {
    return "tape/" + cluster.layout.generateName("a", bench.world.random);
  }

  private String writtenObject(boolean isGenerated) {
    String object = isGenerated ? generatedName() : "tape/x";
    append(object);
    return object;
  }

  private void append(String object) {
    bench.call(object, "append", Map.of("mark", 1, "padBytes", 0, "refuse", false));
  }

  private void forge(Address to, Message message) {
    cluster.network.outbox(FORGER).send(to, message);
    bench.world.runFor(5000);
  }

  /** The edges forget their hints first, and so guess or ask. */
  private void assertIsUnchanged(String object) {
    for (int i = 0; i < 6; i++) {
      cluster.splitEdgesInto(1);
      assertThat(bench.call(object, "read", Map.of())).hasToString("[1]");
    }
  }
}
