package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** A read of a name that was never written is a turn like any other: none runs beside it. */
@ParameterizedClass
@CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
class UnwrittenNameTest {
  private static final long SLOW_MILLIS = 3000;

  /** A host's clock may be a twentieth fast, and its slow turn so much shorter. */
  private static final long LEAST_SLOW_MILLIS = SLOW_MILLIS * 20 / 21 - 1;

  /** When the latest read began, even if its result was thrown away. */
  private static long lastReadMillis;

  /** Each method says when it began. */
  public static final class Stamp extends DurableObject {
    private final Cell<Long> writes = cell("writes", 0L);

    public long write() {
      writes.update(count -> count + 1);
      return now().toEpochMilli();
    }

    @ReadOnly
    public long read() {
      lastReadMillis = now().toEpochMilli();
      return lastReadMillis;
    }
  }

  private final Workbench bench;
  private final SimCluster cluster;
  private final boolean isGenerated;
  private String object;
  private int names;

  UnwrittenNameTest(long seed, boolean isGenerated) {
    this.isGenerated = isGenerated;
    bench = new Workbench(seed, Stamp.class);
    cluster = bench.cluster;
    object = newName();
    bench.world.runFor(5000);
  }

  @Test
  void aSlowReadRuns_theFirstWriteWaitsForIt() {
    List<Result> read = startSlowRead();

    long wroteMillis = await(send("c", "write"));

    assertThat(wroteMillis - await(read)).isGreaterThan(LEAST_SLOW_MILLIS);
  }

  @Test
  void aSlowReadRuns_readsAtItsOwnHostAndAtOthersWaitForIt() {
    List<Result> read = startSlowRead();

    List<Result> near = send("a", "read");
    List<Result> far = send("c", "read");

    assertThat(await(near) - await(read)).isGreaterThan(LEAST_SLOW_MILLIS);
    assertThat(await(far) - await(read)).isGreaterThan(LEAST_SLOW_MILLIS);
  }

  @Test
  void theLeaderChangesDuringASlowRead_theNextOneKnowsOfIt() {
    List<Result> read = startSlowRead();
    SimGroup keeper = cluster.groups.get(isGenerated ? 1 : 0);
    SimNode first = keeper.leader();
    while (keeper.leader().equals(first)) {
      keeper.elect();
    }

    long wroteMillis = await(send("c", "write"));

    assertThat(wroteMillis - await(read)).isGreaterThan(LEAST_SLOW_MILLIS);
  }

  /** The second read's host counts its lease from when it asked, and so finds little of it left. */
  @Test
  void aSlowReadHasWaitedLongForTheName_theFirstWriteStillWaitsForIt() {
    for (int firstMillis = 1200; firstMillis <= 1700; firstMillis += 25) {
      object = newName();
      cluster.fixedTurnNanos = MILLISECONDS.toNanos(firstMillis);
      List<Result> first = send("a", "read");
      bench.world.runFor(400);
      cluster.fixedTurnNanos = MILLISECONDS.toNanos(SLOW_MILLIS);
      send("c", "read");
      await(first);
      bench.world.runFor(1000);
      cluster.fixedTurnNanos = 1;
      long readMillis = lastReadMillis;

      long wroteMillis = await(send("a", "write"));

      assertThat(wroteMillis - readMillis).isGreaterThan(LEAST_SLOW_MILLIS);
      bench.world.runFor(5000);
    }
  }

  @Test
  void everyHostDiesDuringARead_theNameIsSoonFree() {
    startSlowRead();
    cluster.hosts.forEach(SimNode::kill);
    cluster.hosts.forEach(SimNode::start);
    long diedMillis = bench.nowMillis();

    assertThat(await(send("c", "write")) - diedMillis).isLessThan(4000);
  }

  @Test
  void readsComeFromEverywhereWithoutPause_neitherTheyNorAWriteStarve() {
    cluster.fixedTurnNanos = MILLISECONDS.toNanos(5);
    List<List<Result>> reads = new ArrayList<>();
    List<Result> write = List.of();
    for (int round = 0; round < 300; round++) {
      reads.add(send("a", "read"));
      reads.add(send("c", "read"));
      write = round == 200 ? send("c", "write") : write;
      bench.world.runFor(20);
      if (round >= 100) {
        assertThat(reads.subList(2 * (round - 100), 2 * (round - 99))).noneMatch(List::isEmpty);
      }
    }

    assertThat(write).extracting(Result::code).containsExactly(Code.OK);
    reads.forEach(this::await);
  }

  @Test
  void aNameWasRead_itIsStillUnusedAndTheFirstWriterChoosesItsHome() {
    await(send("a", "read"));

    assertThat(cluster.isInUse(object)).isFalse();
    await(send("c", "write"));
    assertThat(cluster.regionOf(object)).isEqualTo(isGenerated ? "a" : "c");
  }

  @Test
  void aNameWasReadUnderAnIdempotencyKey_itIsStillUnused_expectedToFail() {
    assertThat(bench.await(object, "read", Map.of(), "my-key").code()).isEqualTo(Code.OK);

    assertThat(cluster.isInUse(object)).as("today's wrong outcome").isTrue();
  }

  private String newName() {
    return "stamp/"
        + (isGenerated
            ? cluster.layout.generateName("a", bench.world.random)
            : "x".repeat(++names));
  }

  private List<Result> startSlowRead() {
    cluster.fixedTurnNanos = MILLISECONDS.toNanos(SLOW_MILLIS);
    List<Result> read = send("a", "read");
    bench.world.runFor(400);
    cluster.fixedTurnNanos = 1;
    return read;
  }

  private List<Result> send(String region, String method) {
    SimNode edge = region.equals("a") ? cluster.edges.getFirst() : cluster.edges.getLast();
    List<Result> results = new ArrayList<>();
    var invocation =
        new Invocation(object, method, ByteString.copyFromUtf8("{}"), false, "", "", false);
    cluster.laneOf(edge).call(new Client(), invocation, results::add);
    return results;
  }

  private long await(List<Result> results) {
    while (results.isEmpty()) {
      bench.world.runFor(10);
    }
    assertThat(results.getFirst().code()).isEqualTo(Code.OK);
    return Long.parseLong(results.getFirst().value().toStringUtf8());
  }
}
