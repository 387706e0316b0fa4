package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Event;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.edge.Subscriber;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writers at one edge, and at the other a crowd that takes its lane 20 ms to go round. */
@Execution(ExecutionMode.CONCURRENT)
class PaceTest {
  private static final String ROOM = "tape/room";
  private static final int SEATS = 4000;
  private static final int WRITERS = 40;
  private static final int DELIVERABLE_PER_SECOND = 50;
  private static final ByteString ARGUMENTS =
      ByteString.copyFromUtf8("{\"mark\":1,\"padBytes\":0,\"refuse\":false}");

  private World world;
  private SimCluster cluster;
  private long nanosPerDelivery;
  private long busyNanos;
  private long acknowledged;
  private long delivered;
  private long mostBehind;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void crowdSwampsAnotherEdge_theOwnerKeepsToItsPaceUntilItCopesAgain(long seed) {
    start(seed);
    // Slow commits alone can make one stretch of 10 s a third slower than another.
    double unhindered = acknowledgedPerSecond(30);
    assertThat(unhindered).isGreaterThan(DELIVERABLE_PER_SECOND * 2.0);

    nanosPerDelivery = 1_000_000_000 / DELIVERABLE_PER_SECOND / SEATS;

    double early = acknowledgedPerSecond(30);
    assertThat(mostBehind).as("events behind at first").isLessThan(6 * DELIVERABLE_PER_SECOND);
    mostBehind = 0;
    assertThat((early + 3 * acknowledgedPerSecond(90)) / 4)
        .isBetween(DELIVERABLE_PER_SECOND * 0.6, DELIVERABLE_PER_SECOND * 1.1);
    assertThat(mostBehind).as("events behind later").isLessThan(2 * DELIVERABLE_PER_SECOND);

    nanosPerDelivery = 0;
    world.runFor(15_000);

    double soon = acknowledgedPerSecond(10);
    assertThat(soon).isGreaterThan(DELIVERABLE_PER_SECOND * 2.0);
    assertThat((soon + 2 * acknowledgedPerSecond(20)) / 3).isGreaterThan(unhindered * 0.7);
  }

  private void start(long seed) {
    world = new World(seed);
    Duration hour = Duration.ofHours(1);
    cluster = new SimCluster(world, new Weather(true, hour, hour, 1, 0, 0, false));
    world.runFor(3000);
    for (int i = 0; i < SEATS; i++) {
      cluster.laneOf(cluster.edges.getLast()).join(ROOM, "a", OptionalLong.empty(), new Listener());
    }
    world.runFor(3000);
    for (int i = 0; i < WRITERS; i++) {
      keepWriting(new Client());
    }
  }

  private double acknowledgedPerSecond(int seconds) {
    long before = acknowledged;
    for (int second = 0; second < seconds; second++) {
      world.runFor(1000);
      mostBehind = Math.max(mostBehind, acknowledged - delivered);
    }
    return (double) (acknowledged - before) / seconds;
  }

  private void keepWriting(Client client) {
    var write = new Invocation(ROOM, "append", ARGUMENTS, false, "", "", false);
    cluster
        .laneOf(cluster.edges.getFirst())
        .call(
            client,
            write,
            result -> {
              acknowledged += result.code() == Code.OK ? 1 : 0;
              world.after(world.nanosBetween(1, 5), () -> keepWriting(client));
            });
  }

  /** Nothing takes time in the simulation, so the edge stands still for what its task has cost. */
  private void spend(long nanos) {
    SimNode edge = cluster.edges.getLast();
    busyNanos += nanos;
    if (edge.isRunning() && nanos > 0) {
      edge.freeze();
      world.after(
          0,
          () -> {
            world.after(busyNanos, edge::thaw);
            busyNanos = 0;
          });
    }
  }

  private final class Listener implements Subscriber {
    @Override
    public void event(Event event) {
      delivered = event.number;
      spend(nanosPerDelivery);
    }

    @Override
    public void stranded() {}

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public void joined(long number) {}

    @Override
    public void refused(Result why) {
      throw new AssertionError(why);
    }

    @Override
    public void reset(long number) {
      throw new AssertionError("a reset to " + number);
    }
  }
}
