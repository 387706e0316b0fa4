package io.tenure.host.shard;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.host.StubbedHost;
import io.tenure.host.lease.IdleRelease;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnTask;
import io.tenure.wire.Batch;
import io.tenure.wire.Call;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both ends of a planned move. Each object is called ten times a second. */
class ColdReceiverTest {
  private static final List<String> OBJECTS =
      IntStream.range(0, 600).mapToObj(i -> "counter/" + i).toList();
  private static final List<String> FEW = OBJECTS.subList(0, 20);

  private final ManualLoop loop = new ManualLoop();
  private Duration waitForThread = Duration.ZERO;
  private long codeMillis;
  private final StubbedHost host =
      new StubbedHost(
          loop,
          task -> loop.after(waitForThread.toNanos(), () -> runTaking(task)),
          IdleRelease.after(ofMinutes(10)),
          1L << 30,
          _ -> {});

  private void runTaking(TurnTask task) {
    long startedNanos = loop.nanoTime();
    Outcome outcome = task.run(startedNanos);
    loop.standStill(codeMillis);
    long endedNanos = loop.nanoTime();
    task.finished(outcome, endedNanos - startedNanos, endedNanos);
  }

  @BeforeEach
  void takeEveryObject() {
    callFor(6, OBJECTS);
  }

  @Test
  void whenHomeReturns_itGetsFewCallsAtFirst_andAllIfItKeepsUp() {
    host.standInFor("b-1");
    host.steadyHosts.add("b-1");

    callFor(3, OBJECTS);
    assertThat(host.invited).hasSizeBetween(10, 40);

    callFor(12, OBJECTS);
    assertThat(host.invited).hasSameElementsAs(OBJECTS);
  }

  @Test
  void whenANeighbourJoins_itGetsFewCallsAtFirstToo() {
    host.shareWith("a-2");
    host.steadyHosts.add("a-2");

    callFor(3, OBJECTS);

    assertThat(host.invited).hasSizeBetween(5, 40);
  }

  @Test
  void afterTheReceiverHasFallenBehind_theMoveGoesOnSlowly() {
    host.standInFor("b-1");
    host.steadyHosts.add("b-1");
    callFor(6, OBJECTS);
    host.steadyHosts.clear();
    callFor(4, OBJECTS);
    int before = host.invited.size();

    host.steadyHosts.add("b-1");
    callFor(3, OBJECTS);

    assertThat(host.invited.size() - before).isBetween(5, 40);
  }

  @Test
  void anObjectWithMostOfTheCalls_goesLast() {
    String hot = OBJECTS.getLast();
    List<String> calls =
        Stream.concat(FEW.stream(), Collections.nCopies(100, hot).stream()).toList();
    callFor(10, calls);
    host.standInFor("b-1");
    host.steadyHosts.add("b-1");

    callFor(6, calls);
    assertThat(host.invited).containsAll(FEW).doesNotContain(hot);

    callFor(6, calls);
    assertThat(host.invited).contains(hot);
  }

  @Test
  void theReceiverIsOftenBehindForReasonsOfItsOwn_aBusyObjectStillGoes() {
    List<String> calls = Collections.nCopies(30, OBJECTS.getLast());
    callFor(10, calls);
    host.standInFor("b-1");

    for (int period = 0; period < 5; period++) {
      host.steadyHosts.add("b-1");
      callFor(2, calls);
      host.steadyHosts.clear();
      callFor(5, calls);
    }

    assertThat(host.invited).contains(OBJECTS.getLast());
  }

  @Test
  void whileItsTurnsQueue_aHostWithAPunctualLoopAsksToBeHandedNothing() {
    waitForThread = ofMillis(150);
    callFor(2, FEW);
    assertThat(host.saidItIsFull).isTrue();

    waitForThread = Duration.ZERO;
    callFor(2, FEW);
    assertThat(host.saidItIsFull).isFalse();
  }

  @Test
  void manyTurnsWaitBesideAPunctualLoop_theHostIsBehind_butNotForOneFloodedObject() {
    waitForThread = ofMillis(20);
    callFor(3, Collections.nCopies(20, FEW.getFirst()));
    assertThat(isBehind()).isFalse();

    waitForThread = ofMillis(300);
    callFor(2, FEW);
    assertThat(isBehind()).isTrue();

    waitForThread = Duration.ZERO;
    callFor(3, FEW);
    assertThat(isBehind()).isFalse();
  }

  @Test
  void aHostIsBehind_itHandsItsObjectsOverInSeconds() {
    IntStream.range(600, 8000).forEach(i -> call("counter/" + i));
    callFor(10, FEW);
    waitForThread = ofMillis(300);
    callFor(2, FEW);
    host.shareWith("a-2");
    host.steadyHosts.add("a-2");
    List<String> staying =
        OBJECTS.stream()
            .filter(
                it -> host.layout.crew(StubbedHost.SHARD).ownerOf(it).orElseThrow().equals("a-1"))
            .limit(20)
            .toList();

    callFor(5, staying);

    assertThat(host.invited).hasSizeGreaterThan(3000);
  }

  private boolean isBehind() {
    return host.meters.get("tenure.host.behind").gauge().value() > 0;
  }

  @Test
  void whenOneObjectStaysFlooded_itsHostTakesObjectsAgain() {
    waitForThread = ofMillis(150);

    callFor(25, FEW.subList(0, 1));
    assertThat(host.saidItIsFull).isTrue();

    callFor(10, FEW.subList(0, 1));
    assertThat(host.saidItIsFull).isFalse();
  }

  @Test
  void callsWaitOnlyForTheirObjectsOwnCode_thatStopsMovesOnlyWhileTheObjectIsNew() {
    assertThat(doesAJobStopMoves()).isTrue();

    callFor(30, FEW);

    assertThat(doesAJobStopMoves()).isFalse();
  }

  private boolean doesAJobStopMoves() {
    host.batches.clear();
    codeMillis = 150;
    Collections.nCopies(5, FEW.getFirst()).forEach(this::call);
    loop.runFor(2000);
    codeMillis = 0;
    return host.batches.stream().anyMatch(Batch::getHostIsFull);
  }

  @Test
  void onePause_doesNotStopAMove() {
    waitForThread = ofMillis(600);
    FEW.forEach(this::call);

    loop.runFor(2000);

    assertThat(host.batches).noneMatch(Batch::getHostIsFull);
  }

  private void callFor(int seconds, List<String> objects) {
    for (int round = 0; round < 10 * seconds; round++) {
      Set<String> gone = Set.copyOf(host.invited);
      objects.stream().filter(it -> !gone.contains(it)).forEach(this::call);
      loop.runFor(100);
    }
  }

  private void call(String object) {
    host.take(
        Call.newBuilder().setObject(object).setShard(StubbedHost.SHARD).setMethod("get").build());
  }
}
