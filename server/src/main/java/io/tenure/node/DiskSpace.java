package io.tenure.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.File;
import java.nio.file.Path;

/** Measures the disk that holds a node's replicas, so that an operator hears before it is full. */
final class DiskSpace {
  private DiskSpace() {}

  static void measure(Path folder, MeterRegistry meters) {
    File file = folder.toFile();
    Gauge.builder("tenure.store.disk.free.bytes", file::getUsableSpace).register(meters);
    Gauge.builder("tenure.store.disk.size.bytes", file::getTotalSpace).register(meters);
  }
}
