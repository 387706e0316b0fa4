package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.Message;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Presence;
import io.tenure.edge.Code;
import io.tenure.edge.View;
import io.tenure.runtime.Application;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.PresenceView;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PresenceTest {
  private final Party party = new Party(1, "lobby/x");
  private final World world = party.world;

  @Test
  void afterAnyFaults_viewersAndTheObjectKnowWhoIsHere() {
    LongStream.rangeClosed(1, Long.getLong("seeds", 500))
        .parallel()
        .forEach(
            seed ->
                assertThatCode(() -> storm(seed)).as("seed %d", seed).doesNotThrowAnyException());
  }

  static void storm(long seed) {
    boolean hasHook = seed % 4 != 0;
    var party = new Party(seed, hasHook ? "lobby/x" : "tape/x");
    var nemesis = new Nemesis(party.world, party.cluster);
    nemesis.strikeEvery(2000);
    for (int i = 0; i < 200; i++) {
      party.actAtRandom();
      party.world.runFor(party.world.random.nextInt(200));
    }
    nemesis.mendAll();
    party.world.runFor(25_000);
    party.here().forEach(visitor -> visitor.setReady(true));
    party.world.runFor(1);

    party.assertViewsAreTrue();
    if (hasHook) {
      party.assertObjectKnowsWhoIsHere();
    }
  }

  /** Its hook throws for about one socket in five. */
  public static final class PickyRoom extends DurableObject {
    private final DurableMap<Boolean> here = map("here", Boolean.class);

    static boolean dislikes(String id) {
      return id.hashCode() % 5 == 0;
    }

    @Override
    protected void onPresence(Presence change) {
      change.left().forEach(here::remove);
      change.joined().forEach(id -> here.put(id, true));
      if (change.joined().stream().anyMatch(PickyRoom::dislikes)) {
        throw new IllegalStateException("not that one");
      }
    }

    public Lobby.Summary summary() {
      return new Lobby.Summary(List.copyOf(here.all().keySet()), 0, 0);
    }
  }

  @Test
  void theHookThrowsForOneSocket_itStillHearsOfTheOthersInThatBatch() {
    var picky = new Party(1, "picky-room/x");
    picky.cluster.otherTypes = Application.of(PickyRoom.class)::type;
    for (int round = 0; round < 3; round++) {
      picky.here().stream().limit(10).forEach(Visitor::leave);
      IntStream.range(0, 20).forEach(_ -> picky.join(0, false));
      picky.world.runFor(20_000);
    }

    List<String> ids = picky.here().stream().map(Visitor::id).sorted().toList();
    assertThat(ids).anyMatch(PickyRoom::dislikes);
    assertThat(picky.summary().here())
        .isEqualTo(ids.stream().filter(id -> !PickyRoom.dislikes(id)).toList());
  }

  @Test
  void withNoViewerAndNoHook_nothingIsSent() {
    var plain = new Party(1, "tape/x");
    List<Message> sent = new ArrayList<>();
    plain.cluster.network.tap = sent::add;

    Visitor visitor = plain.join(0, false);
    plain.world.runFor(3000);
    assertThat(visitor.isHere()).isTrue();
    visitor.leave();
    plain.world.runFor(10_000);

    assertThat(sent)
        .noneMatch(each -> each instanceof PresenceReport || each instanceof PresenceView);
  }

  @Test
  void whenALaneOnlySubscribesAgain_nobodyLeavesAndNoViewIsSent() {
    Visitor viewer = seatOneOnEachEdge();
    int views = viewer.views.size();

    party.cluster.network.reset(party.owner(), party.cluster.edges.getLast());
    world.runFor(20_000);

    assertThat(party.summary().leaves()).isZero();
    assertThat(viewer.views).hasSize(views);
  }

  @Test
  void whenAnEdgeDies_itsSocketsLeaveAfterTheGrace() {
    seatOneOnEachEdge();

    party.cluster.edges.getLast().kill();
    party.cluster.network.reset(party.owner(), party.cluster.edges.getLast());
    world.runFor(4000);
    assertThat(party.summary().here()).hasSize(2);
    world.runFor(2000);

    party.assertViewsAreTrue();
    party.assertObjectKnowsWhoIsHere();
    assertThat(party.summary().leaves()).isOne();
  }

  @Test
  void whenALanesLastSocketCloses_itLeavesWithNoGrace() {
    seatOneOnEachEdge();

    party.here().getLast().leave();
    world.runFor(1000);

    party.assertViewsAreTrue();
    party.assertObjectKnowsWhoIsHere();
  }

  @Test
  void whileTheOwnersTenancyHasRunOut_noViewLeaves() {
    Visitor viewer = seatOneOnEachEdge();
    SimNode owner = party.owner();
    // The edge hears nothing from storage either, and so stays with the old owner.
    for (SimNode store : party.cluster.stores) {
      party.cluster.network.cut(store, owner);
      party.cluster.edges.forEach(edge -> party.cluster.network.cut(store, edge));
    }
    world.runFor(3000);
    List<Message> sent = new ArrayList<>();
    party.cluster.network.tap = sent::add;

    viewer.present("1");
    world.runFor(1000);

    assertThat(sent)
        .anyMatch(PresenceReport.class::isInstance)
        .noneMatch(PresenceView.class::isInstance);
  }

  @Test
  void inAHugeRoom_viewsAreSmallAndRareAndShowTheLatest() {
    IntStream.range(0, 20_000).forEach(i -> party.join(i % 2, true));
    world.runFor(10_000);
    Visitor viewer = party.here().getFirst();
    viewer.views.clear();

    for (int step = 0; step <= 500; step++) {
      viewer.present(Integer.toString(step));
      world.runFor(10);
    }
    world.runFor(2000);

    assertThat(viewer.views).hasSizeBetween(2, 10);
    View last = viewer.views.getLast();
    assertThat(last.count).isEqualTo(20_000);
    assertThat(last.peers).hasSize(10).containsEntry(viewer.id(), viewer.data);
  }

  @Test
  void whenAClientNamesTheHook_thereIsNoSuchMethod() {
    assertThat(party.call("onPresence").code()).isEqualTo(Code.UNKNOWN_METHOD);
    assertThat(party.call(ObjectType.PRESENCE_HOOK).code()).isEqualTo(Code.UNKNOWN_METHOD);
  }

  private Visitor seatOneOnEachEdge() {
    Visitor first = party.join(0, true);
    party.join(1, true);
    world.runFor(3000);
    party.assertViewsAreTrue();
    assertThat(party.summary().here()).hasSize(2);
    return first;
  }
}
