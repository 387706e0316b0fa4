package io.tenure.raft.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.DiskException;
import java.nio.file.Path;

/** Any bytes as a checkpoint's list of its files. They are read, or else count as damage. */
public final class CheckpointListFuzzer {
  private CheckpointListFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    try {
      CheckpointList.sealOf(CheckpointList.parse(input, Path.of("list")).checkpoint());
    } catch (DiskException e) {
      assertThat(e.isDamage()).isTrue();
    }
  }
}
