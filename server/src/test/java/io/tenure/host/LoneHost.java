package io.tenure.host;

import io.micrometer.core.instrument.MeterRegistry;
import io.tenure.app.HostLoop;
import io.tenure.wire.Call;
import io.tenure.wire.Status;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** A host on a thread of its own, for {@link HostCosts}. */
final class LoneHost {
  static final int SHARD = StubbedHost.SHARD;

  final HostLoop loop = new HostLoop("host");
  final AtomicLong refused = new AtomicLong();
  final MeterRegistry meters;

  private final AtomicLong unanswered = new AtomicLong();
  private final StubbedHost host;

  LoneHost() {
    host =
        CompletableFuture.supplyAsync(
                () ->
                    new StubbedHost(
                        loop,
                        loop,
                        IdleRelease.after(Duration.ofMinutes(2)),
                        2L << 30,
                        reply -> {
                          if (reply.getStatus() != Status.OK) {
                            refused.incrementAndGet();
                          }
                          unanswered.decrementAndGet();
                        }),
                loop)
            .join();
    meters = host.meters;
  }

  void take(List<Call> calls) {
    unanswered.addAndGet(calls.size());
    loop.execute(() -> calls.forEach(host::take));
  }

  void awaitFewerThan(int calls) {
    while (unanswered.get() >= calls) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** Of every thread that can run a turn or the loop. */
  long cpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("host.*|ForkJoinPool-.*"))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
