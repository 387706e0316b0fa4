package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.wire.Call;
import io.tenure.wire.Question;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The round trips that a call costs when its edge, in region a, has no hint. */
class GuessTest {
  private static final Duration IDLE_RELEASE = Duration.ofMinutes(5);

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Weather(true, IDLE_RELEASE, Duration.ofHours(1), 0, 0, 0, false));
  private final SimNode edge = cluster.edges.getFirst();
  private final List<String> trips = new ArrayList<>();

  @BeforeEach
  void listen() {
    world.runFor(3000);
    cluster.network.tap =
        message -> {
          switch (message) {
            case Call call when call.getGuessed() -> trips.add("guess");
            case Call call -> trips.add(call.getShard() == 0 ? "trial" : "call");
            case Question question when question.hasFindHome() -> trips.add("lookup");
            case Question question when question.hasCreateHome() -> trips.add("create");
            default -> {}
          }
        };
  }

  @Test
  void objectIsActiveInTheRegion_theGuessIsAll() {
    create("a", 0, 1);

    assertThat(write(0, "")).containsExactly("guess");
    assertThat(write(0, "")).containsExactly("call");
  }

  @Test
  void objectIsDormantInTheRegion_theHostLooksItUpAndRunsTheCall() {
    create("a", 0, 1);
    world.runFor(2 * IDLE_RELEASE.toMillis());

    assertThat(write(0, "")).containsExactly("guess", "lookup");
  }

  @Test
  void nameIsNew_theGuessServesAsItsTrial() {
    assertThat(write(0, "")).containsExactly("guess", "lookup", "create", "call");
  }

  @Test
  void nameIsGenerated_noHomeIsCreatedAndAnotherEdgeFindsIt() {
    String object = "tape/" + cluster.layout.generateName("a", world.random);

    assertThat(write(object, "c")).containsExactly("lookup", "trial", "call");
    cluster.splitEdgesInto(1);
    assertThat(write(object, "")).containsExactly("guess");
  }

  @Test
  void objectLivesInAnotherRegion_theHostSaysWhere() {
    create("c", 0, 1);

    assertThat(write(0, "")).containsExactly("guess", "lookup", "call");
  }

  @Test
  void clientAsksForAnotherRegion_theEdgeDoesNotGuess() {
    assertThat(write(0, "c")).containsExactly("lookup", "trial", "create", "call");
  }

  @Test
  void clientNamesARegionThatIsGone_anObjectThatExistsIsFoundAllTheSame() {
    create("c", 0, 1);

    assertThat(write(0, "gone")).containsExactly("lookup", "call");
  }

  @Test
  void mostGuessesAreWrong_theEdgeAsksUntilMostWouldBeRight() {
    create("c", 0, 60);
    create("a", 60, 90);

    IntStream.range(0, 59).forEach(name -> write(name, ""));
    assertThat(write(59, "")).containsExactly("lookup", "call");
    assertThat(write(60, "")).containsExactly("lookup", "call");

    IntStream.range(61, 89).forEach(name -> write(name, ""));
    assertThat(write(89, "")).containsExactly("guess");
  }

  /** The edge is then started afresh, and so forgets them. */
  private void create(String home, int from, int to) {
    IntStream.range(from, to).forEach(name -> write(name, home));
    cluster.splitEdgesInto(1);
  }

  private List<String> write(int name, String home) {
    return write("tape/" + name, home);
  }

  private List<String> write(String object, String home) {
    trips.clear();
    List<Result> results = new ArrayList<>();
    var arguments = ByteString.copyFromUtf8("{\"mark\":1,\"padBytes\":0,\"refuse\":false}");
    var invocation = new Invocation(object, "append", arguments, false, "", home, false);
    cluster.laneOf(edge).call(new Client(), invocation, results::add);
    while (results.isEmpty()) {
      world.runFor(10);
    }
    assertThat(results.getFirst().code()).isEqualTo(Code.OK);
    return List.copyOf(trips);
  }
}
