package io.tenure.host;

import static java.util.stream.Collectors.toMap;

import com.google.protobuf.Message;
import com.sun.management.ThreadMXBean;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tenure.cluster.Layout;
import io.tenure.host.lease.IdleRelease;
import io.tenure.runtime.scheduling.HostLoop;
import io.tenure.wire.Call;
import io.tenure.wire.Formats;
import io.tenure.wire.Status;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;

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
                        new CompositeMeterRegistry()
                            .add(new PrometheusMeterRegistry(PrometheusConfig.DEFAULT)),
                        reply -> {
                          if (reply.getStatus() != Status.OK) {
                            refused.incrementAndGet();
                          }
                          unanswered.decrementAndGet();
                        }),
                loop)
            .join();
    meters = host.meters;
    host.layout = new Layout(host.layout.map().toBuilder().setFormat(Formats.NEWEST).build());
  }

  void take(List<Call> calls, Runnable reached) {
    unanswered.addAndGet(calls.size());
    List<List<Message>> bunches =
        calls.stream().map(Message.class::cast).gather(Gatherers.windowFixed(32)).toList();
    // A mailbox works out each message's size on the sender's thread.
    var _ = calls.stream().mapToInt(Call::getSerializedSize).sum();
    loop.execute(
        () -> {
          reached.run();
          bunches.forEach(host::takeBunch);
          host.batches.clear();
        });
  }

  /** All the bytes that the loop's present thread has allocated. */
  long allocatedBytes() {
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    return CompletableFuture.supplyAsync(threads::getCurrentThreadAllocatedBytes, loop).join();
  }

  void awaitFewerThan(int calls) {
    while (unanswered.get() >= calls) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** By thread, for those whose names match. */
  static Map<Long, Long> cpuNanos(String names) {
    var threads = ManagementFactory.getThreadMXBean();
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
