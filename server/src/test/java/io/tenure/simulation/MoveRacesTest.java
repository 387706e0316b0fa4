package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Following;
import io.tenure.wire.MoveRequest;
import io.tenure.wire.Question;
import io.tenure.wire.ReadEvents;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Something else happens to an object, or to a shard, while an operator moves it. */
class MoveRacesTest {
  private static final String OBJECT = "crier/x";
  private static final int FAR = 3;
  private static final Address PROBE = Address.edgeLane("a-edge", 9);

  /** Each of its events is that event's number. */
  public static final class Crier extends DurableObject {
    public void cry(int first, int last) {
      for (int number = first; number <= last; number++) {
        emit(number);
      }
    }
  }

  private final Workbench bench = new Workbench(SimCluster.FIRST_SEED_WITH_TRANSFERS, Crier.class);
  private final SimCluster cluster = bench.cluster;
  private final List<Answer> answers = new ArrayList<>();

  MoveRacesTest() {
    cluster.groups.forEach(group -> group.dropsWork = false);
    cluster.edges.getFirst().mailboxes.put(PROBE.mailbox(), (_, it) -> answers.add((Answer) it));
    bench.world.runFor(5000);
    cry(OBJECT, 1, 5);
  }

  @Test
  void itBeginsToFollowItsCallersToTheSameRegion_itIsPinnedThereAllTheSame() {
    List<Question> overtaken = new ArrayList<>();
    cluster.network.forger =
        (_, _, message) -> {
          if (message instanceof Question question
              && question.getMove().hasMoves()
              && overtaken.isEmpty()) {
            overtaken.add(question);
            Question.Builder followers = question.toBuilder();
            followers.getMoveBuilder().setFollowing(Following.getDefaultInstance());
            return followers.build();
          }
          return message;
        };

    assertThat(move(OBJECT, "c")).extracting(Result::code).containsExactly(Code.OK);

    send(FAR, OBJECT, Question.newBuilder().setMove(MoveRequest.getDefaultInstance()));
    bench.world.runFor(2000);
    assertThat(overtaken).hasSize(1);
    assertThat(answers.getLast().getMoveStatus().hasFollowing()).isFalse();
  }

  @Test
  void itsEventsAreReadWhereOnlySomeHaveArrived_noneGetsAnothersNumber() {
    // Its first rows and its latest commits arrive before the rows between them.
    cluster.network.loses =
        it -> it instanceof Question question && question.getMovePiece().getNumber() > 1;
    cluster.network.forger =
        (_, _, message) -> {
          if (message instanceof Question question && question.getMovePiece().getRowsCount() > 0) {
            Question.Builder partial = question.toBuilder();
            partial.getMovePieceBuilder().removeRows(2);
            return partial.build();
          }
          return message;
        };
    cluster.laneOf(cluster.edges.getFirst()).move(OBJECT, "c", _ -> {});

    for (int i = 0; i < 100; i++) {
      send(FAR, OBJECT, Question.newBuilder().setReadEvents(ReadEvents.newBuilder().setUpTo(5)));
      bench.world.runFor(50);
    }

    assertThat(answers).isNotEmpty().allMatch(it -> it.getEvents().getFirst() <= 1);
  }

  @Test
  void aGeneratedNamesFirstShardIsDown_theObjectCanStillBeMoved() {
    String object = "crier/" + cluster.layout.generateName("c", bench.world.random);
    cry(object, 1, 1);
    move(object, "a");
    silence(FAR);

    assertThat(move(object, "a")).extracting(Result::code).containsExactly(Code.OK);
  }

  @Test
  void manyMovesToAShardThatIsDownWereGivenUp_anObjectStillMovesElsewhere() {
    int home = cluster.homeOf(OBJECT);
    int down = Shuffler.SHARDS.stream().filter(it -> it != home).findFirst().orElseThrow();
    silence(down);
    for (int moves = 0; moves < 300; moves++) {
      var request = MoveRequest.newBuilder().setToShard(down).setMoves(moves);
      send(home, OBJECT, Question.newBuilder().setMove(request));
      bench.world.runFor(100);
    }
    bench.world.runFor(10_000);

    assertThat(move(OBJECT, "c")).extracting(Result::code).containsExactly(Code.OK);
  }

  private void silence(int shard) {
    for (SimNode store : cluster.stores) {
      store.mailboxes.put(Address.replica(store.id(), shard).mailbox(), (_, _) -> {});
    }
  }

  private void cry(String object, int first, int last) {
    bench.call(object, "cry", Map.of("first", first, "last", last));
  }

  private List<Result> move(String object, String region) {
    List<Result> results = new ArrayList<>();
    cluster.laneOf(cluster.edges.getFirst()).move(object, region, results::add);
    bench.world.runFor(10_000);
    return results;
  }

  private void send(int shard, String object, Question.Builder question) {
    Address leader = Address.replica(cluster.groups.get(shard - 1).leader().id(), shard);
    cluster
        .network
        .outbox(PROBE)
        .send(leader, question.setId(bench.world.step()).setObject(object).build());
  }
}
