package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.edge.Code;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.wire.Batch;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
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
          if ((message instanceof Batch batch && batch.getOperationsCount() > 0)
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

  /** Expected to fail: see journal/reader-fills-the-stores-disks.md. */
  @Test
  void theTypeAdmitsItsSockets_nothingIsStoredForOneThatItRefuses_expectedToFail() {
    new Guest(bench.cluster, edge, "club/unused", "wrong", READER);
    bench.world.runFor(3000);

    assertThatThrownBy(() -> assertThat(stored).isEmpty()).isInstanceOf(AssertionError.class);
  }

  /** Expected to fail: see journal/reader-fills-the-stores-disks.md. */
  @Test
  void itAsksForPresence_itSeesWhoIsThere_expectedToFail() {
    SimSocket viewer = openViewer();

    assertThatThrownBy(() -> assertThat(viewer.viewers).isOne()).isInstanceOf(AssertionError.class);
  }

  @Test
  void itAsksForPresence_itSeesEverybodyOnceTheNameIsInUse() {
    List<SimSocket> viewers = List.of(openViewer(), openViewer());

    bench.call(NAME, "append", MARK);
    bench.world.runFor(3000);

    assertThat(viewers).allMatch(viewer -> viewer.viewers == 2);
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
