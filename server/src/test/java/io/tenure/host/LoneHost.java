package io.tenure.host;

import static java.util.stream.Collectors.toMap;

import io.micrometer.core.instrument.MeterRegistry;
import io.tenure.host.lease.IdleRelease;
import io.tenure.runtime.scheduling.HostLoop;
import io.tenure.wire.Call;
import io.tenure.wire.Status;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

  void take(List<Call> calls, Runnable reached) {
    unanswered.addAndGet(calls.size());
    loop.execute(
        () -> {
          reached.run();
          calls.forEach(host::take);
        });
  }

  void awaitFewerThan(int calls) {
    while (unanswered.get() >= calls) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** By thread, for those whose names match. */
  static Map<Long, Long> cpuNanos(String names) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches(names))
        .collect(toMap(Thread::threadId, thread -> threads.getThreadCpuTime(thread.threadId())));
  }

  /** A thread that has ended meanwhile is left out. */
  static long cpuNanosSince(Map<Long, Long> before, String names) {
    return cpuNanos(names).entrySet().stream()
        .mapToLong(now -> now.getValue() - before.getOrDefault(now.getKey(), 0L))
        .sum();
  }
}
