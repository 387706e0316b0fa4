package io.tenure.telemetry;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.config.MeterFilterReply;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Prepares a node's metrics for export: it gives each its help text from {@code
 * metrics.properties}, and bounds the number of series that are labelled by type and method.
 */
public final class MetricCatalog implements MeterFilter {
  /** The prefix of the metrics that have the labels "type" and "method". */
  public static final String BY_METHOD = "tenure.method.";

  /** The upper bounds of every histogram of waits: 1 ms, 2 ms, 4 ms and so on to about 8 s. */
  public static final List<Duration> WAIT_BUCKETS =
      IntStream.range(0, 14).mapToObj(i -> Duration.ofMillis(1L << i)).toList();

  static final int MOST_METHODS = 256;

  /** No type or method can have this name. */
  private static final String OTHER = "(other)";

  /** These names of Micrometer's break Prometheus's conventions. The node exports both anew. */
  private static final Set<String> MISNAMED = Set.of("system.cpu.count", "process.cpu.time");

  private final Properties help = new Properties();
  private final Set<List<String>> methods = new HashSet<>();

  public MetricCatalog() {
    try (InputStream file = MetricCatalog.class.getResourceAsStream("metrics.properties")) {
      help.load(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public MeterFilterReply accept(Meter.Id id) {
    return MISNAMED.contains(id.getName()) ? MeterFilterReply.DENY : MeterFilterReply.NEUTRAL;
  }

  @Override
  public Meter.Id map(Meter.Id id) {
    String name = id.getName();
    Tags tags = Tags.of(id.getTags());
    if (name.startsWith(BY_METHOD) && !hasRoomFor(id.getTag("type"), id.getTag("method"))) {
      tags = tags.and("type", OTHER, "method", OTHER);
    }
    String own = id.getDescription() != null ? id.getDescription() : name.replace('.', ' ');
    return new Meter.Id(name, tags, id.getBaseUnit(), help.getProperty(name, own), id.getType());
  }

  private synchronized boolean hasRoomFor(String type, String method) {
    List<String> pair = List.of(type, method);
    return methods.contains(pair) || (methods.size() < MOST_METHODS && methods.add(pair));
  }
}
