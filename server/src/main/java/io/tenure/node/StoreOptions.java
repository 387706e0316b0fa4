package io.tenure.node;

import static io.tenure.node.NodeOptions.require;

import java.time.Duration;
import picocli.CommandLine.Option;

/** What an operator can set on a store. */
final class StoreOptions {
  @Option(
      names = "--key-window",
      defaultValue = "1h",
      description = "Store: keep an idempotency key's result so long. Default: ${DEFAULT-VALUE}.")
  Duration keyWindow;

  @Option(
      names = "--checkpoint-bytes",
      paramLabel = "N",
      description = "Store: checkpoint a replica after so much log. Default: ${DEFAULT-VALUE}.")
  long checkpointBytes = 128 << 20;

  @Option(
      names = "--cache-bytes",
      paramLabel = "N",
      description = "Store: memory for RocksDB, outside the heap. Default: ${DEFAULT-VALUE}.")
  long cacheBytes = Math.clamp(Runtime.getRuntime().maxMemory() / 8, 512L << 20, 4L << 30);

  @Option(
      names = "--shrink-after",
      defaultValue = "45s",
      description =
          "Store, coordinator: go on with two voters once the third has been silent so long."
              + " Default: ${DEFAULT-VALUE}.")
  Duration shrinkAfter;

  @Option(
      names = "--erase-within",
      defaultValue = "24h",
      description =
          "Store: deleted and overwritten data leaves its files within this time."
              + " Default: ${DEFAULT-VALUE}.")
  Duration eraseWithin;

  void check() {
    require(eraseWithin.toSeconds() >= 20, "--erase-within must be at least 20s");
    require(shrinkAfter.toSeconds() >= 5, "--shrink-after must be at least 5s");
    require(checkpointBytes > 0, "--checkpoint-bytes must be positive");
    require(cacheBytes > 0, "--cache-bytes must be positive");
  }
}
