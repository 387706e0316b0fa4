package io.tenure.stalls;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.tenure.loop.Stopwatch.Worker;
import io.tenure.loop.ThreadLoop;
import io.tenure.net.Sockets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StallRecorderTest {
  @TempDir Path folder;
  private final MeterRegistry meters = new SimpleMeterRegistry();

  @Test
  void loopWithAStopwatchStandsStill_theRecordHasItsStackAndTheOtherThreads() throws Exception {
    try (var recorder = StallRecorder.start(folder.resolve("stalls.log"), meters);
        var loop = new ThreadLoop("timed-loop");
        var bystander = new ThreadLoop("idle-loop")) {
      String record = stallUntilDumped(loop, "timed-loop");

      assertThat(record).contains("StallRecorderTest.standStill", "idle-loop", "Carrier.sleep");
      assertThat(meters.get("tenure.stalls").timers()).isNotEmpty();
    }
  }

  @Test
  void loopWithSocketsStandsStill_theRecordNamesItsThread() throws Exception {
    EventLoopGroup loop = Sockets.newLoops("socket-loop", 1);
    try (var recorder = StallRecorder.start(folder.resolve("stalls.log"), meters)) {
      assertThat(stallUntilDumped(loop, "socket-loop")).contains("StallRecorderTest.standStill");
    } finally {
      loop.shutdownGracefully();
    }
  }

  @Test
  void loopStandsStillBriefly_itIsListedAndCounted() throws Exception {
    Path brief = folder.resolve("stalls.log.brief");
    try (var recorder = StallRecorder.start(folder.resolve("stalls.log"), meters);
        var loop = new ThreadLoop("halting-loop")) {
      while (!Files.exists(brief) || !Files.readString(brief).contains("halting-loop")) {
        CompletableFuture.runAsync(() -> LockSupport.parkNanos(12_000_000), loop).join();
        Thread.sleep(20);
      }

      assertThat(brief).content().containsPattern("halting-loop \\d+ \\(up to [1-4]\\d ms\\)");
      assertThat(meters.get("tenure.brief.stalls").timer().count()).isPositive();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void threadComputes_itsOwnCountersShowIt() {
    ThreadUsage before = ThreadUsage.read(Worker.current());
    while (ThreadUsage.read(Worker.current()).since(before).cpuNanos() < 20_000_000) {
      Thread.onSpinWait();
    }

    TaskStat stat = TaskStat.read(Worker.current().procFolder().orElseThrow());
    assertThat(stat.state()).isEqualTo(TaskStat.State.RUNNING);
    assertThat(stat.minorFaults()).isPositive();
  }

  @Test
  void recordsKeepComing_theLogKeepsTheLatestInTwoFiles() throws IOException {
    for (int record = 0; record < 100; record++) {
      try (var log = new StallLog(folder.resolve("stalls.log"), 100)) {
        log.append("record %2d\n".formatted(record));
      }
    }

    try (Stream<Path> files = Files.list(folder)) {
      assertThat(files).hasSize(2).allSatisfy(file -> assertThat(file).hasSize(100));
    }
    assertThat(folder.resolve("stalls.log")).content().endsWith("record 99\n");
  }

  /** Other tests' threads may stall too, and use up the dump that each second allows. */
  private String stallUntilDumped(Executor loop, String threadName) throws IOException {
    Path file = folder.resolve("stalls.log");
    while (true) {
      CompletableFuture.runAsync(StallRecorderTest::standStill, loop).join();
      String log = Files.exists(file) ? Files.readString(file) : "";
      for (String record : log.split("\n\n", -1)) {
        if (record.contains(threadName + " stood still") && record.contains("standStill")) {
          return record;
        }
      }
    }
  }

  private static void standStill() {
    try {
      Thread.sleep(1200);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
