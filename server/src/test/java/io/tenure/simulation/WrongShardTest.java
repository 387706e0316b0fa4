package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.micrometer.core.instrument.Counter;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.legacy.ProtoBatch;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Batches;
import io.tenure.wire.Call;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.MoveRequest;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.Question;
import io.tenure.wire.Receiver;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whoever has an edge's or a host's key names a shard that is not the object's home. */
class WrongShardTest {
  private static final int HOME = 2;
  private static final int ELSEWHERE = 3;
  private static final Address FORGER = Address.edgeLane("c-edge", 9);

  private final Workbench bench = new Workbench(1, Club.class);
  private final SimCluster cluster = bench.cluster;
  private final List<Message> answers = new ArrayList<>();
  private final List<Call> callsHeard = new ArrayList<>();

  WrongShardTest() {
    for (SimNode store : cluster.stores) {
      store.kill();
      store.start();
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

    assertThat(answers).extracting(it -> ((Reply) it).getStatus()).containsExactly(Status.MOVED);
    assertThat(answers).extracting(it -> ((Reply) it).getMovedTo()).containsExactly(HOME);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inAClaim_noLeaseIsGranted(boolean isGenerated) {
    String object = writtenObject(isGenerated);

    assertThat(forgeClaims(object)).isNotEmpty().allMatch(it -> it.getHolder().isEmpty());
    assertIsUnchanged(object);
  }

  @Test
  void inAClaimOfANameWithNoHome_noLeaseIsGranted() {
    assertThat(forgeClaims("tape/x"))
        .allMatch(it -> it.getHolder().isEmpty())
        .anyMatch(ClaimResult::getHasNoHome);
  }

  static Stream<Reply.Builder> lies() {
    return Stream.of(
        Reply.newBuilder().setStatus(Status.MOVED).setMovedTo(ELSEWHERE).setHome(HOME),
        Reply.newBuilder().setStatus(Status.NOT_HERE).setHome(ELSEWHERE),
        Reply.newBuilder().setStatus(Status.NOT_HERE).setHome(999),
        Reply.newBuilder()
            .setStatus(Status.REDIRECT)
            .setHome(HOME)
            .setHolder("nobody")
            .setTenancy(1L << 40)
            .setEpoch(1L << 60));
  }

  @ParameterizedTest
  @MethodSource("lies")
  void inAReply_theEdgeFindsTheObjectOnceTheLiarIsGone(Reply.Builder lie) {
    append("tape/x");
    cluster.splitEdgesInto(1);
    misleadEdges(lie);

    // Each edge is called, since the choice among the two is random.
    for (int i = 0; i < 12; i++) {
      assertThat(bench.call("tape/x", "read", Map.of())).hasToString("[1]");
    }
    callsHeard.clear();
    bench.call("tape/x", "read", Map.of());
    assertThat(callsHeard)
        .as("calls that go by the owner's true hint")
        .noneMatch(Call::getContests);
  }

  @Test
  void inAReplyAboutANewName_itIsCreatedInOneShard() {
    misleadEdges(Reply.newBuilder().setStatus(Status.NOT_HERE).setHome(ELSEWHERE));

    append("tape/x");

    assertIsUnchanged("tape/x");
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

  @Test
  void theDirectoryIsSilent_aClaimThatNoCallAwaitsIsGivenUp_andTheNameServesAfterwards() {
    cluster.network.loses =
        it ->
            it instanceof Question question
                && (question.hasConfirmHome()
                    || question.hasConfirmMap()
                    || question.hasCreateHome());
    bench.send("tape/x", "append", Map.of("mark", 2, "padBytes", 0, "refuse", false), "", _ -> {});
    bench.world.runFor(30_000);
    Counter claims = cluster.meters.counter("tenure.host.claims");
    double claimsSoFar = claims.count();

    bench.world.runFor(5000);

    assertThat(claims.count()).isPositive().isEqualTo(claimsSoFar);
    cluster.network.loses = _ -> false;
    append("tape/x");
    assertIsUnchanged("tape/x");
  }

  /** These are the questions that 0af4bc01 lets only an edge or a host put to the directory. */
  @Test
  void theDirectoryHasTheRulesOfTheOlderVersion_newNamesAreMovedAndWritten() {
    List<String> stores = cluster.stores.stream().map(SimNode::id).toList();
    List<Message> dropped = new ArrayList<>();
    cluster.network.loses = dropped::contains;
    cluster.network.forger =
        (from, _, message) -> {
          if (stores.contains(from.node())
              && message instanceof Question it
              && (it.hasFindHome() || it.hasConfirmHome() || it.hasCreateHome())) {
            dropped.add(message);
          }
          return message;
        };
    List<Result> moves = new ArrayList<>();

    cluster.laneOf(cluster.edges.getFirst()).move("tape/moved", "c", moves::add);
    bench.world.runFor(5000);

    assertThat(moves).extracting(Result::code).containsExactly(Code.OK);
    assertIsUnchanged(writtenObject(/* isGenerated= */ false));
    assertThat(dropped).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6, 100_000})
  void inARedirect_aHolderThatIsNoNodeIsNotWaitedFor(int length) {
    append("tape/x");
    cluster.splitEdgesInto(1);
    Reply.Builder lie = Reply.newBuilder().setStatus(Status.REDIRECT).setHome(HOME);
    List<Address> misled = new ArrayList<>();
    cluster.network.forger =
        (_, to, message) ->
            message instanceof Reply reply && misled.isEmpty() && misled.add(to)
                ? lie.setId(reply.getId())
                    .setHolder("n".repeat(length))
                    .setTenancy(1L << 40)
                    .setEpoch(1L << 60)
                    .build()
                : message;
    List<Result> results = new ArrayList<>();

    bench.send("tape/x", "read", Map.of(), "", results::add);
    bench.world.runFor(2000);

    assertThat(misled).hasSize(1);
    assertThat(results).extracting(Result::code).containsExactly(Code.OK);
  }

  /** For a second, every host gives this answer to every call. */
  private void misleadEdges(Reply.Builder lie) {
    long endNanos = bench.world.nowNanos() + 1_000_000_000;
    for (SimNode host : cluster.hosts) {
      Address address = Address.host(host.id());
      Receiver honest = host.mailboxes.get(address.mailbox());
      host.mailboxes.put(
          address.mailbox(),
          (from, message) -> {
            if (message instanceof Call call) {
              callsHeard.add(call);
              if (bench.world.nowNanos() < endNanos) {
                cluster.network.outbox(address).send(from, lie.setId(call.getId()).build());
                return;
              }
            }
            honest.receive(from, message);
          });
    }
    for (int i = 0; i < 12; i++) {
      bench.send("tape/x", "read", Map.of(), "", _ -> {});
    }
    bench.world.runFor(20_000);
  }

  /** Takes over a host, and has it claim the name elsewhere again and again. */
  private List<ClaimResult> forgeClaims(String object) {
    Address forger = Address.host("b-host");
    List<Message> heard = new ArrayList<>();
    cluster
        .network
        .nodes
        .get(forger.node())
        .mailboxes
        .put(forger.mailbox(), (_, it) -> heard.add(it));
    Consumer<Message> send =
        message -> {
          for (SimNode store : cluster.stores) {
            cluster.network.outbox(forger).send(Address.replica(store.id(), ELSEWHERE), message);
          }
          bench.world.runFor(600);
        };
    OpenTenancy terms = OpenTenancy.newBuilder().setLengthMillis(3000).build();
    send.accept(Question.newBuilder().setId(7).setOpenTenancy(terms).build());
    long tenancy =
        heard.stream()
            .mapToLong(it -> it instanceof Answer answer ? answer.getTenancy() : 0)
            .max()
            .orElseThrow();
    for (int number = 1; number <= 4; number++) {
      ProtoBatch.Builder batch = ProtoBatch.newBuilder().setTenancy(tenancy).setNumber(number);
      batch.addOperationsBuilder().setObject(object).getClaimBuilder();
      send.accept(Batches.flat(batch.build()));
    }
    return heard.stream()
        .flatMap(it -> it instanceof BatchResult result ? result.getClaimsList().stream() : null)
        .toList();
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
