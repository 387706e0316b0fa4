package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Event;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.edge.Subscriber;
import io.tenure.edge.rooms.RoomMember;
import io.tenure.loop.CpuLoad;
import io.tenure.wire.Events;
import io.tenure.wire.Pace;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A room of thousands, on a loop that takes a millisecond for each thousand deliveries. */
class BigRoomTest {
  private static final String ROOM = "chat/big";
  private static final int SEATS = 2000;
  private static final int POSTS = 1000;

  private final OneNode node = new OneNode();
  private final List<Listener> crowd = new ArrayList<>();
  private long deliveries;
  private int millisPerUpgrade;

  @Test
  void aBurstTakesSecondsToHandOut_anotherObjectIsServedMeanwhile() {
    join(OptionalLong.empty());

    postAsOneBurst(POSTS, "hello");

    assertThat(longestWaitMillis()).isLessThan(300);
    assertThat(crowd).allMatch(listener -> listener.last == POSTS);
  }

  @Test
  void theCrowdResumesFromFarBack_anotherObjectIsServedMeanwhile() {
    post(POSTS, "hello");
    node.loop.runFor(1000);

    Stream.generate(() -> new Listener(OptionalLong.of(0))).limit(SEATS).forEach(crowd::add);

    assertThat(longestWaitMillis()).isLessThan(300);
    assertThat(crowd).allMatch(listener -> listener.last == POSTS);
  }

  @Test
  void aCrowdTakesSecondsToSeat_anotherObjectIsServedMeanwhile() {
    millisPerUpgrade = 1;

    Stream.generate(() -> new Listener(OptionalLong.empty())).limit(SEATS).forEach(crowd::add);
    Listener impatient = crowd.removeLast();
    node.loop.after(500_000_000, impatient.seat::leave);

    assertThat(longestWaitMillis()).isLessThan(300);
    assertThat(crowd).allMatch(listener -> listener.hasJoined);
    assertThat(impatient.hasJoined).isFalse();
  }

  @Test
  void moreWaitsThanTheRoomMayKeep_theRestComesFromStorage() {
    join(OptionalLong.empty());

    postAsOneBurst(1500, "x".repeat(4000));
    longestWaitMillis();

    assertThat(crowd).allMatch(listener -> listener.last == 1500);
  }

  @Test
  void theLastSeatPostsWhileEventsWait_itsResultFollowsThem() {
    join(OptionalLong.empty());
    Listener poster = crowd.getLast();
    List<Long> lastAtResult = new ArrayList<>();

    post(100, "hello");
    poster.seat.call("post", textOf("mine"), "", _ -> lastAtResult.add(poster.last));
    node.loop.runFor(2000);

    assertThat(lastAtResult).containsExactly(101L);
  }

  @Test
  void theRoomIsBehindAndNoFurtherEventComes_itsPaceIsRepeated() {
    join(OptionalLong.empty());
    List<Long> askedNanos = new ArrayList<>();
    node.network =
        (message, delivery) -> {
          if (message instanceof Pace) {
            askedNanos.add(node.loop.nanoTime());
          }
          node.loop.execute(delivery);
        };

    post(POSTS, "hello");
    longestWaitMillis();

    assertThat(askedNanos).hasSizeGreaterThan(10);
    for (int i = 1; i < askedNanos.size(); i++) {
      assertThat(askedNanos.get(i) - askedNanos.get(i - 1)).isLessThan(500_000_000);
    }
  }

  @Test
  void allSocketsSendWhileTheLaneIsLate_theyAreLeftUnreadAndResumedInBatches() {
    join(OptionalLong.empty());
    var socket = new RawClient(node, 1 << 20);
    socket.openSocket("/v1/objects/" + ROOM, "");
    crowd.forEach(listener -> listener.seat.countRead());
    assertThat(crowd).as("while the lane keeps up").noneMatch(listener -> listener.isPaused);

    node.loop.standStill(500);
    crowd.forEach(listener -> listener.seat.countRead());

    assertThat(crowd).allMatch(listener -> listener.isPaused);
    assertThat(socket.channel.config().isAutoRead()).isFalse();
    node.loop.runFor(10);
    assertThat(crowd).filteredOn(listener -> !listener.isPaused).hasSizeBetween(1, SEATS / 4);
    node.loop.runFor(1000);
    assertThat(crowd).noneMatch(listener -> listener.isPaused);
    assertThat(socket.channel.config().isAutoRead()).isTrue();
  }

  @Test
  void theCoresAreBusy_aSteadyStreamReachesEachSeatInFewWrites_andALoneEventAtOnce() {
    join(OptionalLong.empty());
    Listener listener = crowd.getLast();
    post(1, "lone");
    node.loop.runFor(30);
    assertThat(listener.last).isOne();

    assertThat(writesForHundredPosts(listener)).isBetween(25, 35);
  }

  @Test
  void theCoresAreIdle_aSteadyStreamIsNotGathered() {
    node.loop.cpu = CpuLoad.LIGHT;
    join(OptionalLong.empty());

    assertThat(writesForHundredPosts(crowd.getLast())).isEqualTo(100);
  }

  /** At 20 a second. It also demands that no event waits for much more than 200 ms. */
  private int writesForHundredPosts(Listener listener) {
    long first = listener.last;
    Set<Long> lastEvents = new HashSet<>();
    for (int posts = 1; posts <= 100; posts++) {
      post(1, "hello");
      node.loop.runFor(50);
      lastEvents.add(listener.last);
      assertThat(listener.last - first).isGreaterThanOrEqualTo(posts - 4);
    }
    node.loop.runFor(200);
    assertThat(crowd).allMatch(each -> each.last == first + 100);
    return lastEvents.size();
  }

  private void join(OptionalLong after) {
    Stream.generate(() -> new Listener(after)).limit(SEATS).forEach(crowd::add);
    node.loop.runFor(2000);
  }

  private void post(int count, String text) {
    var post = new Invocation(ROOM, "post", textOf(text), false, "", "", false);
    for (int i = 0; i < count; i++) {
      node.lane.call(new Client(), post, _ -> {});
    }
  }

  /** All their events reach the lane in the loop's next task. */
  private void postAsOneBurst(int count, String text) {
    List<Runnable> held = new ArrayList<>();
    node.network =
        (message, delivery) -> {
          if (message instanceof Events) {
            held.add(delivery);
          } else {
            node.loop.execute(delivery);
          }
        };
    post(count, text);
    node.loop.runFor(3000);
    node.network = (_, delivery) -> node.loop.execute(delivery);
    node.loop.execute(() -> held.forEach(Runnable::run));
  }

  private static ByteString textOf(String text) {
    return ByteString.copyFromUtf8("{\"text\":\"" + text + "\"}");
  }

  /** Writes to another object, one call after the other, and times the gaps between the answers. */
  private long longestWaitMillis() {
    var arguments = ByteString.copyFromUtf8("{\"by\":1}");
    var add = new Invocation("counter/other", "add", arguments, false, "", "", false);
    long untilNanos = node.loop.nanoTime() + 5_000_000_000L;
    long[] longestNanos = {0};
    long[] lastNanos = {node.loop.nanoTime()};
    new Runnable() {
      @Override
      public void run() {
        node.lane.call(
            new Client(),
            add,
            result -> {
              assertThat(result.code()).isEqualTo(Code.OK);
              longestNanos[0] = Math.max(longestNanos[0], node.loop.nanoTime() - lastNanos[0]);
              lastNanos[0] = node.loop.nanoTime();
              if (node.loop.nanoTime() < untilNanos) {
                node.loop.after(1_000_000, this);
              }
            });
      }
    }.run();
    node.loop.runFor(8000);
    return longestNanos[0] / 1_000_000;
  }

  private final class Listener implements Subscriber {
    final RoomMember seat;
    long last;
    boolean isPaused;
    boolean hasJoined;

    Listener(OptionalLong after) {
      seat = node.lane.join(ROOM, "", after, this);
    }

    @Override
    public void event(Event event) {
      if (event.number != ++last) {
        throw new AssertionError(event.number + " came in place of " + last);
      }
      if (++deliveries % 1000 == 0) {
        node.loop.standStill(1);
      }
    }

    @Override
    public void pauseInput(boolean isPaused) {
      this.isPaused = isPaused;
    }

    @Override
    public void joined(long number) {
      hasJoined = true;
      node.loop.standStill(millisPerUpgrade);
    }

    @Override
    public void refused(Result why) {
      throw new AssertionError(why);
    }

    @Override
    public void reset(long number) {
      throw new AssertionError("a reset to " + number);
    }

    @Override
    public void stranded() {}

    @Override
    public boolean isReady() {
      return true;
    }
  }
}
