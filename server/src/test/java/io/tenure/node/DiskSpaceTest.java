package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskSpaceTest {
  @Test
  void aFolderIsMeasured_itsFreeSpaceIsAPartOfItsSize(@TempDir Path folder) {
    var meters = new SimpleMeterRegistry();

    DiskSpace.measure(folder, meters);

    double sizeBytes = meters.get("tenure.store.disk.size.bytes").gauge().value();
    assertThat(meters.get("tenure.store.disk.free.bytes").gauge().value())
        .isBetween(1.0, sizeBytes);
  }
}
