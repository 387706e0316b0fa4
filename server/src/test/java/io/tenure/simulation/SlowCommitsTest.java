package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard whose disks take as long for a commit as a tenancy lasts, which is 1.5 s, or longer. */
class SlowCommitsTest {
  private final Workbench bench = new Workbench(1, Till.class);
  private final World world = bench.world;

  @ParameterizedTest
  @ValueSource(ints = {700, 1000, 1200, 1300, 1400, 1500, 1800})
  void commitsTurnSlow_everyWriteSucceedsWithinTenSeconds(int syncMillis) {
    writeFor(5000);

    setSyncs(syncMillis);

    assertThat(writeFor(40_000)).map(Result::code).containsOnly(Code.OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {1500, 2000, 2800, 3500})
  void homeIsLostWhileCommitsAreSlow_aStandbyGetsToServe(int syncMillis) {
    writeFor(5000);
    setSyncs(syncMillis);
    bench.cluster.hosts.subList(0, 2).forEach(SimNode::kill);
    writeFor(25_000);

    assertThat(writeFor(30_000)).map(Result::code).containsOnly(Code.OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {1350, 1500, 2200})
  void commitsAreSlow_aNameThatWasNeverWrittenCanBeRead(int syncMillis) {
    world.runFor(5000);
    setSyncs(syncMillis);
    world.runFor(20_000);

    assertThat(bench.call("till/unused", "total", Map.of()).asLong()).isZero();
  }

  @Test
  void commitsAreSlow_aNewNameCanBeWritten() {
    world.runFor(5000);
    setSyncs(1500);
    world.runFor(20_000);

    assertThat(bench.call("till/new", "add", Map.of()).asLong()).isOne();
  }

  /** Expected to fail: see journal/bugs/slow-commits-outlast-every-tenancy.md. */
  @Test
  void homeIsLostAsCommitsTurnSlow_everyWriteSucceedsWithinTenSeconds_expectedToFail() {
    writeFor(5000);
    setSyncs(2000);
    bench.cluster.hosts.subList(0, 2).forEach(SimNode::kill);

    List<Result> results = writeFor(20_000);

    assertThat(results)
        .map(Result::code)
        .filteredOn(code -> code != Code.OK)
        .isNotEmpty()
        .isSubsetOf(Code.TIMEOUT, Code.UNAVAILABLE);
  }

  @Test
  void commitsAreQuickAgain_soIsAFailover() {
    writeFor(5000);
    setSyncs(2000);
    writeFor(20_000);
    setSyncs(0);
    assertThat(writeFor(20_000)).map(Result::code).containsOnly(Code.OK);

    bench.cluster.hosts.subList(0, 2).forEach(SimNode::kill);
    long killedMillis = bench.nowMillis();
    bench.call("till/x", "add", Map.of());

    assertThat(bench.nowMillis() - killedMillis).isLessThan(4000);
  }

  @Test
  void homeIsLostJustAfterALongStall_aFailoverTakesLessThanTenSeconds() {
    writeFor(5000);
    setSyncs(3500);
    writeFor(30_000);
    setSyncs(0);
    writeFor(4000);

    bench.cluster.hosts.subList(0, 2).forEach(SimNode::kill);
    long killedMillis = bench.nowMillis();
    bench.call("till/x", "add", Map.of());

    assertThat(bench.nowMillis() - killedMillis).isLessThan(10_000);
  }

  @Test
  void diskStallsOnce_theObjectKeepsItsLease() {
    world.runFor(5000);
    List<Result> results = new ArrayList<>();
    send(2000, results);

    setSyncs(1400);
    send(1000, results);
    setSyncs(0);
    send(20_000, results);

    assertThat(results).map(Result::epoch).containsOnly(1L);
  }

  /**
   * Every other host's answers would be as late, and moving would only add to the leader's work.
   */
  @ParameterizedTest
  @CsvSource({"0, 1200", "500, 700", "300, 1400"})
  void batchesQueueAtTheLeaderForSeconds_theObjectKeepsItsLease(int syncMillis, int queueMillis) {
    world.runFor(5000);
    List<Result> results = new ArrayList<>();
    send(2000, results);

    setSyncs(syncMillis);
    for (int waitMillis = 100; waitMillis <= queueMillis; waitMillis += 100) {
      setQueues(waitMillis);
      send(100, results);
    }
    send(5000, results);
    setSyncs(0);
    setQueues(0);
    send(20_000, results);

    assertThat(results).map(Result::epoch).containsOnly(1L);
  }

  private void setQueues(int millis) {
    bench.cluster.groups.forEach(group -> group.queueMessagesFor(MILLISECONDS.toNanos(millis)));
  }

  private void setSyncs(int millis) {
    bench.cluster.groups.forEach(group -> group.syncNanos = MILLISECONDS.toNanos(millis));
  }

  /** An edge fails a call that it could not deliver within ten seconds. */
  private List<Result> writeFor(int millis) {
    List<Result> results = new ArrayList<>();
    int calls = send(millis, results);
    while (results.size() < calls) {
      world.runFor(10);
    }
    return results;
  }

  private int send(int millis, List<Result> results) {
    int calls = millis / 50;
    for (int i = 0; i < calls; i++) {
      bench.send("till/x", "add", Map.of(), "", results::add);
      world.runFor(50);
    }
    return calls;
  }
}
