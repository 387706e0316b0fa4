package io.tenure.host.usage;

import static io.tenure.telemetry.MetricCatalog.BY_METHOD;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.tenure.telemetry.MetricCatalog;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The metrics of one method of one type. They are kept at the host, and not at the edge, because
 * only a host knows which types and methods exist. So a client cannot make up new series.
 */
public final class MethodMeters {
  /** With these the edge sends the call again, and it is counted where it is finally answered. */
  private static final Set<Status> NOT_ANSWERS =
      EnumSet.of(
          Status.NEEDS_HOME,
          Status.REDIRECT,
          Status.NOT_HERE,
          Status.DECLINED,
          Status.SHARD_UNREACHABLE,
          Status.INTERRUPTED);

  private static final int MOST_GATHERED_WAITS = 256;

  /** Finds the meters of a method that is known to exist, and registers them at its first call. */
  public static final class Index {
    private final MeterRegistry registry;
    private final LongSupplier clock;
    private final Map<String, Map<String, MethodMeters>> byType = new HashMap<>();

    public Index(MeterRegistry registry, LongSupplier clock) {
      this.registry = registry;
      this.clock = clock;
    }

    /** Passes the times that have been gathered on to the registry. */
    public void tick() {
      byType.values().forEach(byMethod -> byMethod.values().forEach(MethodMeters::flush));
    }

    public MethodMeters of(String type, String method) {
      Map<String, MethodMeters> byMethod = byType.computeIfAbsent(type, _ -> new HashMap<>());
      MethodMeters meters = byMethod.get(method);
      if (meters == null) {
        meters = new MethodMeters(registry, clock, type, method);
        byMethod.put(method, meters);
      }
      return meters;
    }
  }

  private final MeterRegistry registry;
  private final Tags tags;
  private final String kind;
  private final Timer waits;
  private final Counter turnSeconds;
  private final Map<Status, Counter> outcomes = new EnumMap<>(Status.class);

  private final LongSupplier clock;

  /**
   * All loops share the registry's meters, so times are gathered here and passed on many at once.
   */
  private final long[] gatheredWaitNanos = new long[MOST_GATHERED_WAITS];

  private int gatheredWaits;
  private int gatheredSuccesses;
  private long gatheredTurnNanos;

  private MethodMeters(MeterRegistry registry, LongSupplier clock, String type, String method) {
    this.clock = clock;
    this.kind = type + "." + method;
    this.registry = registry;
    this.tags = Tags.of("type", type, "method", method);
    this.waits =
        Timer.builder(BY_METHOD + "wait")
            .tags(tags)
            .serviceLevelObjectives(MetricCatalog.WAIT_BUCKETS.toArray(Duration[]::new))
            .register(registry);
    this.turnSeconds = registry.counter(BY_METHOD + "turn.seconds", tags);
    // Prometheus does not see the first increase of a counter that was not there before it.
    counterOf(Status.OBJECT_FAILED);
  }

  /** The "type.method". */
  public String kind() {
    return kind;
  }

  /** The clock by which waits are measured. */
  public long nanoTime() {
    return clock.getAsLong();
  }

  public void turnTook(long nanos) {
    gatheredTurnNanos += nanos;
  }

  public void replied(Status status, long waitNanos) {
    if (status == Status.OK) {
      gatheredSuccesses++;
    } else if (NOT_ANSWERS.contains(status)) {
      return;
    } else {
      counterOf(status).increment();
    }
    gatheredWaitNanos[gatheredWaits++] = waitNanos;
    if (gatheredWaits == MOST_GATHERED_WAITS) {
      flush();
    }
  }

  private void flush() {
    if (gatheredSuccesses > 0) {
      counterOf(Status.OK).increment(gatheredSuccesses);
      gatheredSuccesses = 0;
    }
    while (gatheredWaits > 0) {
      waits.record(gatheredWaitNanos[--gatheredWaits], NANOSECONDS);
    }
    if (gatheredTurnNanos > 0) {
      turnSeconds.increment(gatheredTurnNanos / 1e9);
      gatheredTurnNanos = 0;
    }
  }

  private Counter counterOf(Status status) {
    Counter counter = outcomes.get(status);
    if (counter == null) {
      String code = status.name().toLowerCase(Locale.ROOT);
      counter = registry.counter(BY_METHOD + "calls", tags.and("code", code));
      outcomes.put(status, counter);
    }
    return counter;
  }
}
