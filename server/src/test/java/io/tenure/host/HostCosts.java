package io.tenure.host;

import com.google.protobuf.ByteString;
import io.tenure.node.HugeHeap;
import io.tenure.wire.Call;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * The measurements in journal/host-speed.md: one host's share of a workload, with nothing else
 * running. Not a test: run it with the tests' class path, "counters" or "mix", the number of
 * objects, and calls a second. -Dhistogram=true shows the heap.
 */
final class HostCosts {
  private static final long BUNCH_NANOS = 1_000_000;
  private static final Duration ROUND = Duration.ofSeconds(5);
  private static final int ENTRIES = 20;
  private static final String TEXT = "the quick brown fox ".repeat(1000);

  private final SplittableRandom random = new SplittableRandom(1);
  private final LoneHost host = new LoneHost();
  private final boolean isMix;
  private final int objects;

  private HostCosts(boolean isMix, int objects) {
    this.isMix = isMix;
    this.objects = objects;
  }

  static void main(String[] arguments) throws IOException {
    HugeHeap.request();
    var costs = new HostCosts(arguments[0].equals("mix"), Integer.parseInt(arguments[1]));
    long emptyBytes = liveBytes();
    costs.fill();
    IntStream.range(0, 4).forEach(_ -> costs.round(Integer.parseInt(arguments[2])));
    LockSupport.parkNanos(Duration.ofSeconds(3).toNanos());
    System.out.printf(
        "%d B live and %d B charged for each object; %d loads, %d refusals%n",
        (liveBytes() - emptyBytes) / costs.objects,
        (long) costs.host.meters.get("tenure.host.memory.bytes").gauge().value() / costs.objects,
        (long) costs.host.meters.counter("tenure.host.loads").count(),
        costs.host.refused.get());
  }

  /** Writes each object's entries at different times, so that they lie apart in memory. */
  private void fill() {
    int sent = 0;
    for (int entry = 0; entry < ENTRIES; entry++) {
      for (int first = 0; first < objects; first += 100) {
        List<Call> calls = new ArrayList<>();
        for (int object = first; object < Math.min(first + 100, objects); object++) {
          if (entry == 0 || !typeOf(object).equals("counter")) {
            calls.add(write(object, entry));
          }
        }
        host.take(calls, () -> {});
        sent += calls.size();
        // Code that is not yet compiled would be overloaded by more.
        host.awaitFewerThan(Math.clamp(sent / 40, 100, 2000));
      }
    }
  }

  private void round(int rate) {
    int bunch = (int) (rate * BUNCH_NANOS / 1e9);
    long[] waits = new long[(int) (ROUND.toNanos() / BUNCH_NANOS)];
    long allocatedBefore = host.allocatedBytes();
    long refusedBefore = host.refused.get();
    var cpuBefore = LoneHost.cpuNanos(".*");
    long startNanos = System.nanoTime();
    for (int i = 0; i < waits.length; i++) {
      List<Call> calls = IntStream.range(0, bunch).mapToObj(_ -> next()).toList();
      LockSupport.parkNanos(startNanos + i * BUNCH_NANOS - System.nanoTime());
      int index = i;
      long sentNanos = System.nanoTime();
      host.take(calls, () -> waits[index] = System.nanoTime() - sentNanos);
    }
    host.awaitFewerThan(1);
    long cpuNanos = LoneHost.cpuNanosSince(cpuBefore, "host.*|ForkJoinPool-.*");
    Arrays.sort(waits);
    System.out.printf(
        "%.1f us and %d B a call, %d refused, loop %d%% busy; its wait: p99 %.1f ms, worst %.1f%n",
        cpuNanos / 1e3 / bunch / waits.length,
        (host.allocatedBytes() - allocatedBefore) / bunch / waits.length,
        host.refused.get() - refusedBefore,
        100 * LoneHost.cpuNanosSince(cpuBefore, "host") / (System.nanoTime() - startNanos),
        waits[waits.length * 99 / 100] / 1e6,
        waits[waits.length - 1] / 1e6);
  }

  /** Popularity is (rank + 33)^-0.9: a third of the objects of {@code peak}. */
  private Call next() {
    double root = random.nextDouble(Math.pow(33, 0.1), Math.pow(objects + 33, 0.1));
    int object = (int) (((long) Math.pow(root, 10) - 33 + objects) * 7919 % objects);
    if (!isMix || random.nextDouble() < 0.6) {
      return write(object, random.nextInt(ENTRIES));
    }
    return switch (typeOf(object)) {
      case "chat" -> call(object, "history", "{\"limit\":20}").build();
      case "board" -> call(object, "snapshot", "").build();
      default -> call(object, "get", "").build();
    };
  }

  private Call write(int object, int shape) {
    int length = (int) Math.clamp(100 * Math.exp(1.3 * random.nextGaussian()), 1, TEXT.length());
    String text = '"' + TEXT.substring(0, length) + '"';
    Call.Builder call =
        switch (typeOf(object)) {
          case "chat" -> call(object, "post", "{\"text\":" + text + "}");
          case "board" ->
              call(object, "put", "{\"id\":\"s" + shape + "\",\"shape\":{\"d\":" + text + "}}");
          default -> call(object, "add", "{\"by\":1}");
        };
    var key =
        new UUID(System.currentTimeMillis() << 16 | 0x7000, random.nextLong() >>> 2 | 1L << 63);
    return call.setKey(key.toString()).build();
  }

  private Call.Builder call(int object, String method, String arguments) {
    return Call.newBuilder()
        .setObject(typeOf(object) + "/mfx3k2a9-a" + object)
        .setShard(LoneHost.SHARD)
        .setTimeLeftMillis(60_000)
        .setSentNanos(System.nanoTime())
        .setGivenUpWallMillis(System.currentTimeMillis() + 60_500)
        .setMethod(method)
        .setArguments(ByteString.copyFromUtf8(arguments));
  }

  private String typeOf(int object) {
    return !isMix || object % 10 < 5 ? "counter" : object % 10 < 8 ? "chat" : "board";
  }

  /** From a class histogram, whose last line is the total. */
  private static long liveBytes() {
    try {
      String histogram =
          (String)
              ManagementFactory.getPlatformMBeanServer()
                  .invoke(
                      new ObjectName("com.sun.management:type=DiagnosticCommand"),
                      "gcClassHistogram",
                      new Object[] {new String[0]},
                      new String[] {String[].class.getName()});
      // -Dhistogram=true shows which classes fill the heap. Off because it buries the figures. Set
      // it when an object has grown. No journal entry treats it.
      if (Boolean.getBoolean("histogram")) {
        histogram.lines().limit(30).forEach(System.out::println);
      }
      return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ')).strip());
    } catch (JMException e) {
      throw new IllegalStateException(e);
    }
  }
}
