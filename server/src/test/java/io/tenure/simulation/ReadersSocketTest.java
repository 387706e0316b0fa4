package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.edge.Code;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.legacy.ProtoOperation;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.Call;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A token that may only read opens a socket on a name that nobody has used. */
class ReadersSocketTest {
  private static final String NAME = "tape/unused";
  private static final CallerInfo WRITER = CallerInfo.newBuilder().setSubject("ann").build();
  private static final CallerInfo READER = WRITER.toBuilder().setReadOnly(true).build();
  private static final Map<String, ?> MARK = Map.of("mark", 7, "padBytes", 0, "refuse", false);
  private static final ByteString MARK_JSON =
      ByteString.copyFromUtf8("{\"mark\":7,\"padBytes\":0,\"refuse\":false}");

  private final Workbench bench = new Workbench(1, Club.class);
  private final SimNode edge = bench.cluster.edges.getLast();
  private final List<Message> stored = new ArrayList<>();
  private final List<Result> results = new ArrayList<>();

  @BeforeEach
  void watchWhatIsStored() {
    bench.world.runFor(5000);
    bench.cluster.network.tap =
        message -> {
          if ((message instanceof Batch batch
                  && Batches.operationsOf(batch).stream().anyMatch(it -> !it.getObject().isEmpty()))
              || (message instanceof Question question && question.hasCreateHome())) {
            stored.add(message);
          }
        };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itListensAndReads_nothingIsStoredAndItGetsEveryLaterEvent(boolean isGenerated) {
    String name =
        isGenerated ? "tape/" + bench.cluster.layout.generateName("a", bench.world.random) : NAME;
    SimSocket socket = open(name, READER);
    socket.seat.call("read", ByteString.EMPTY, "", READER, results::add);
    socket.seat.call("append", MARK_JSON, "key", READER, results::add);
    bench.world.runFor(20_000);

    assertThat(socket.hello).isZero();
    assertThat(results).map(Result::code).containsExactlyInAnyOrder(Code.OK, Code.FORBIDDEN);
    assertThat(stored).isEmpty();

    for (int i = 0; i < 3; i++) {
      bench.call(name, "append", MARK);
    }
    bench.world.runFor(3000);
    assertThat(socket.marks).containsOnlyKeys(1L, 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void itKeepsReadingAsTheFirstWritesCome_noReadSeesLessThanAnEarlierOne(int edgeIndex) {
    SimNode readersEdge = bench.cluster.edges.get(edgeIndex);
    SimSocket socket = open(new SimSocket(NAME, readersEdge, OptionalLong.empty(), 0), READER);
    var answers = new Result[500];
    for (int i = 0; i < answers.length; i++) {
      int call = i;
      socket.seat.call("read", ByteString.EMPTY, "", READER, result -> answers[call] = result);
      if (i >= 100 && i % 10 == 0) {
        bench.send(NAME, "append", MARK, "", _ -> {});
      }
      bench.world.runFor(2);
    }
    // The reads run one after another, and an edge fails a call after ten seconds.
    bench.world.runFor(10_000);

    assertThat(answers).extracting(Result::code).containsOnly(Code.OK);
    List<Integer> lengths = Stream.of(answers).map(it -> it.value().size()).toList();
    assertThat(lengths).isSorted();
    assertThat(lengths.getFirst()).isLessThan(lengths.getLast());
  }

  @Test
  void itsFirstReadIsTurnedBackUntilAWriterHasCome_theSecondSeesThatWriteToo() {
    SimSocket socket = open(NAME, READER);
    ByteString slow = ByteString.copyFromUtf8("{ }");
    // A host turns back a call that seems to have been given up, and the edge sends it again.
    bench.cluster.network.forger =
        (_, _, message) ->
            message instanceof Call call && call.getArguments().equals(slow)
                ? call.toBuilder().setGivenUpWallMillis(1).build()
                : message;
    socket.seat.call("read", slow, "", READER, results::add);
    socket.seat.call("read", ByteString.EMPTY, "", READER, results::add);
    bench.world.runFor(1000);

    bench.send(NAME, "append", MARK, "", _ -> {});
    bench.world.runFor(1000);
    bench.cluster.network.forger = (_, _, message) -> message;
    bench.world.runFor(3000);

    assertThat(results).map(it -> it.value().toStringUtf8()).containsExactly("[7]", "[7]");
  }

  @Test
  void itsFirstReadIsLostAndTheSecondFindsNothing_bothAreAnsweredInOrderAndInTime() {
    SimSocket socket = open(NAME, READER);
    ByteString lost = ByteString.copyFromUtf8("{ }");
    bench.cluster.network.loses = it -> it instanceof Call call && call.getArguments().equals(lost);

    socket.seat.call("read", lost, "", READER, results::add);
    bench.world.runFor(1000);
    socket.seat.call("read", ByteString.EMPTY, "", READER, results::add);
    bench.world.runFor(9500);

    assertThat(results).map(Result::code).containsExactly(Code.UNAVAILABLE, Code.OK);
    assertThat(stored).isEmpty();
  }

  @Test
  void itReadsAndThenWritesWithANewToken_theReadDoesNotSeeTheWrite() {
    SimSocket socket = open(NAME, READER);

    socket.seat.call("read", ByteString.EMPTY, "", READER, results::add);
    socket.seat.call("append", MARK_JSON, "", WRITER, results::add);
    bench.world.runFor(3000);

    assertThat(results).map(it -> it.value().toStringUtf8()).containsExactly("[]", "1");
  }

  @Test
  void aWriterJoinsTheSameRoom_itCreatesTheObjectForBoth() {
    SimSocket reader = open(NAME, READER);
    SimSocket writer = open(NAME, WRITER);
    assertThat(bench.cluster.regionOf(NAME)).isNotEmpty();

    writer.seat.call("append", MARK_JSON, "", WRITER, results::add);
    bench.world.runFor(2000);

    assertThat(List.of(reader, writer)).allMatch(socket -> socket.marks.containsKey(1L));
  }

  @Test
  void itIsGivenATokenThatMayWrite_itsWriteApplies() {
    SimSocket socket = open(NAME, READER);

    socket.seat.call("append", MARK_JSON, "", WRITER, results::add);
    bench.world.runFor(3000);

    assertThat(results).map(Result::code).containsExactly(Code.OK);
    assertThat(socket.marks).containsOnlyKeys(1L);
  }

  @Test
  void itAskedForARegionAndIsGivenATokenThatMayWrite_theObjectLivesThere() {
    SimSocket socket = join("a", READER);
    bench.world.runFor(3000);

    socket.seat.call("append", MARK_JSON, "", WRITER, results::add);
    bench.world.runFor(3000);

    assertThat(bench.cluster.regionOf(NAME)).isEqualTo("a");
  }

  @Test
  void aWriterJoinsAtTheSameMoment_theWriterChoosesTheRegion() {
    join("c", READER);
    join("a", WRITER);
    bench.world.runFor(3000);

    assertThat(bench.cluster.regionOf(NAME)).isEqualTo("a");
  }

  @Test
  void itWasLetInWithARegionThatDoesNotExistAndThenWrites_onlyThatCallIsRefused() {
    SimSocket other = join("c", READER);
    SimSocket socket = join("nowhere", READER);
    bench.world.runFor(3000);

    socket.seat.call("read", ByteString.EMPTY, "", READER, results::add);
    socket.seat.call("append", MARK_JSON, "", WRITER, results::add);
    socket.seat.call("read", ByteString.EMPTY, "", READER, results::add);
    bench.world.runFor(3000);

    assertThat(results).map(Result::code).containsExactly(Code.OK, Code.BAD_REQUEST, Code.OK);
    assertThat(results.get(1).mayHaveApplied()).isFalse();
    assertThat(stored).isEmpty();

    other.seat.call("append", MARK_JSON, "", WRITER, results::add);
    bench.world.runFor(3000);
    assertThat(bench.cluster.regionOf(NAME)).isEqualTo("c");
    assertThat(socket.marks).containsOnlyKeys(1L);
  }

  @Test
  void itsRegionDoesNotExistButTheNameHasJustBeenUsed_itsWriteAppliesBeforeItsNextRead() {
    join("c", READER);
    SimSocket socket = join("nowhere", READER);
    bench.world.runFor(3000);
    // The room must not learn of the object before the socket writes.
    bench.cluster.network.loses = it -> it instanceof Question asked && asked.hasConfirmHome();
    bench.call(NAME, "append", MARK);

    bench.cluster.network.loses = _ -> false;
    socket.seat.call("append", MARK_JSON, "", WRITER, results::add);
    socket.seat.call("read", ByteString.EMPTY, "", READER, results::add);
    bench.world.runFor(3000);

    assertThat(results).map(it -> it.value().toStringUtf8()).containsExactly("2", "[7,7]");
  }

  @Test
  void aWriterIsRefusedForItsRegion_nothingIsStoredAndTheReaderIsStillServed() {
    SimSocket reader = open(NAME, READER);

    join("nowhere", WRITER);
    reader.seat.call("read", ByteString.EMPTY, "", READER, results::add);
    bench.world.runFor(3000);

    assertThat(stored).isEmpty();
    assertThat(results).map(Result::code).containsExactly(Code.OK);
    join("a", WRITER);
    bench.world.runFor(3000);
    assertThat(bench.cluster.regionOf(NAME)).isEqualTo("a");
  }

  @Test
  void aWriterLeavesBeforeItsJoinIsSent_nothingIsStored() {
    join("", READER);
    bench.world.runFor(1);

    join("a", WRITER).seat.leave();
    bench.world.runFor(3000);

    assertThat(stored).isEmpty();
  }

  @Test
  void itLeaves_theDirectoryIsNoLongerAsked() {
    open(NAME, READER).seat.leave();
    bench.world.runFor(1000);
    List<Message> asked = new ArrayList<>();
    bench.cluster.network.tap = asked::add;

    bench.world.runFor(5000);

    assertThat(asked).noneMatch(it -> it instanceof Question question && question.hasConfirmHome());
  }

  @Test
  void theTypeAdmitsItsSockets_itStillDecides() {
    var guest = new Guest(bench.cluster, edge, "club/unused", "wrong", READER);
    bench.world.runFor(3000);

    assertThat(guest.isAdmitted).isFalse();
    assertThat(guest.refusal.code()).isEqualTo(Code.REJECTED);
  }

  /** Expected to fail: see journal/bugs/reader-fills-the-stores-disks.md. */
  @Test
  void theTypeAdmitsItsSockets_nothingIsStoredForOneThatItRefuses_expectedToFail() {
    new Guest(bench.cluster, edge, "club/unused", "wrong", READER);
    bench.world.runFor(3000);

    assertThat(stored)
        .anyMatch(it -> it instanceof Question question && question.hasCreateHome())
        .anyMatch(
            it ->
                it instanceof Batch batch
                    && Batches.operationsOf(batch).stream().anyMatch(ProtoOperation::hasClaim));
  }

  /** Expected to fail: see journal/bugs/reader-fills-the-stores-disks.md. */
  @Test
  void itAsksForPresence_itSeesWhoIsThere_expectedToFail() {
    SimSocket viewer = openViewer();

    assertThat(viewer.viewers).isZero();
  }

  @Test
  void itAsksForPresence_itSeesEverybodyOnceTheNameIsInUse() {
    List<SimSocket> viewers = List.of(openViewer(), openViewer());

    bench.call(NAME, "append", MARK);
    bench.world.runFor(3000);

    assertThat(viewers).allMatch(viewer -> viewer.viewers == 2);
  }

  private SimSocket join(String home, CallerInfo caller) {
    var socket = new SimSocket(NAME, edge, OptionalLong.empty(), 0);
    socket.caller = caller;
    socket.seat = bench.cluster.laneOf(edge).join(NAME, home, socket.after, socket);
    return socket;
  }

  private SimSocket openViewer() {
    var socket = new SimSocket(NAME, edge, OptionalLong.empty(), 0);
    socket.wantsViews = true;
    return open(socket, READER);
  }

  private SimSocket open(String object, CallerInfo caller) {
    return open(new SimSocket(object, edge, OptionalLong.empty(), 0), caller);
  }

  private SimSocket open(SimSocket socket, CallerInfo caller) {
    socket.caller = caller;
    Lane lane = bench.cluster.laneOf(edge);
    socket.seat = lane.join(socket.object, "", socket.after, socket);
    bench.world.runFor(3000);
    return socket;
  }
}
