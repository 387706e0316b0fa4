package io.tenure.bench.drive;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The cores that processes on this machine have kept busy, kernel time included, since it began.
 */
public final class CpuMeter {
  private final LongSupplier clockNanos;
  private final Map<String, Long> pids;
  private final Map<String, Duration> usedAtStart = new TreeMap<>();
  private final long startNanos;

  public CpuMeter(Map<String, Long> pids, LongSupplier clockNanos) {
    this.pids = pids;
    this.clockNanos = clockNanos;
    this.startNanos = clockNanos.getAsLong();
    pids.forEach((name, pid) -> used(pid).ifPresent(used -> usedAtStart.put(name, used)));
  }

  /** Empty unless every process was there throughout: a part of the total would flatter. */
  public Map<String, Double> cores() {
    double elapsedNanos = (double) (clockNanos.getAsLong() - startNanos);
    Map<String, Double> cores = new TreeMap<>();
    usedAtStart.forEach(
        (name, before) ->
            used(pids.get(name))
                .ifPresent(now -> cores.put(name, now.minus(before).toNanos() / elapsedNanos)));
    return cores.size() == pids.size() ? cores : Map.of();
  }

  /** Not a number unless every process was there throughout. */
  public double total() {
    return cores().values().stream().reduce(Double::sum).orElse(Double.NaN);
  }

  private static Optional<Duration> used(long pid) {
    return ProcessHandle.of(pid).flatMap(process -> process.info().totalCpuDuration());
  }
}
