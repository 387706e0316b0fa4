package io.tenure.node;

import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tenure.wire.Hold;
import io.tenure.wire.Vitals;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Samples what a node reports of itself. Only the member loop may use it. */
final class VitalsMeter {
  /** A little less than the time between reports, which go early whenever they have news. */
  private static final long SAMPLE_NANOS = Duration.ofMillis(900).toNanos();

  /** A peer that starts or wakes is sometimes reached by a detour first, which is no cut. */
  private static final long LASTING_DETOUR_NANOS = Duration.ofSeconds(5).toNanos();

  private static final int LONGEST_OBSTACLE = 300;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final IdleCores idleCores = new IdleCores(Path.of("/proc"));
  private final int cores;
  private final MeterRegistry meters;
  private final TrafficMeter traffic;
  private final Supplier<List<String>> obstacles;
  private final Supplier<List<String>> unusableFiles;
  private final Supplier<String> application;
  private final Supplier<List<Hold>> holds;
  private volatile Vitals latest = Vitals.newBuilder().setObstacle("it is starting").build();
  private long sampledNanos = System.nanoTime();
  private long cpuNanos = system.getProcessCpuTime();
  private double calls;
  private long withoutDetourNanos = System.nanoTime();

  VitalsMeter(
      int cores,
      MeterRegistry meters,
      Supplier<List<String>> unusableFiles,
      TrafficMeter traffic,
      Supplier<List<String>> obstacles,
      Supplier<String> application,
      Supplier<List<Hold>> holds) {
    this.holds = holds;
    this.application = application;
    this.cores = cores;
    this.unusableFiles = unusableFiles;
    this.meters = meters;
    this.traffic = traffic;
    this.obstacles = obstacles;
    FunctionCounter.builder("process.cpu.seconds", system, it -> it.getProcessCpuTime() / 1e9)
        .register(meters);
    Gauge.builder("system.cpus", system::getAvailableProcessors).register(meters);
  }

  Vitals read() {
    long passedNanos = System.nanoTime() - sampledNanos;
    if (passedNanos >= SAMPLE_NANOS) {
      sampledNanos += passedNanos;
      latest = sample(passedNanos);
    }
    return latest;
  }

  /** As of the last sample. Any thread may ask. */
  int roomPercent() {
    return latest.getRoomPercent();
  }

  private int lastingDetours() {
    int detours = (int) meters.get("tenure.net.detours").gauge().value();
    withoutDetourNanos = detours == 0 ? sampledNanos : withoutDetourNanos;
    return sampledNanos - withoutDetourNanos > LASTING_DETOUR_NANOS ? detours : 0;
  }

  /** A container's quota or {@code --cores} may allow less than the machine has idle. */
  private int roomPercent(int cpuPercent) {
    int unused = Math.max(0, 100 * Math.min(cores, system.getAvailableProcessors()) - cpuPercent);
    return Math.min(unused, idleCores.samplePercent().orElse(unused));
  }

  private Vitals sample(long passedNanos) {
    long cpuBeforeNanos = cpuNanos;
    double callsBefore = calls;
    cpuNanos = system.getProcessCpuTime();
    calls = meters.find("tenure.edge.calls").counters().stream().mapToDouble(Counter::count).sum();
    String obstacle = obstacles.get().stream().findFirst().orElse("");
    int cpuPercent = (int) (100 * (cpuNanos - cpuBeforeNanos) / passedNanos);
    return Vitals.newBuilder()
        .setCpuPercent(cpuPercent)
        .setRoomPercent(roomPercent(cpuPercent))
        .setIsBehind(
            meters.find("tenure.host.behind").gauges().stream().anyMatch(it -> it.value() > 0))
        .setPausedMicros((int) (1e6 * sumOf("tenure.host.paused.seconds")))
        .setServedPerSecond(traffic.servedPerSecond(passedNanos))
        .setCallsPerSecond((int) ((calls - callsBefore) * 1e9 / passedNanos))
        .setApplication(application.get())
        .setTraffic(traffic.sample(passedNanos))
        .setObjects((int) sumOf("tenure.host.activations"))
        .setDetours(lastingDetours())
        .setObstacle(shortened(obstacle))
        .addAllHolds(holds.get())
        .addAllUnusableFiles(unusableFiles.get().stream().map(VitalsMeter::shortened).toList())
        .build();
  }

  private double sumOf(String gauges) {
    return meters.find(gauges).gauges().stream().mapToDouble(Gauge::value).sum();
  }

  private static String shortened(String reason) {
    return reason.substring(0, Math.min(reason.length(), LONGEST_OBSTACLE));
  }
}
