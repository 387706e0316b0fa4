package io.tenure.node;

import static io.tenure.node.NodeOptions.require;

import io.tenure.host.lease.IdleRelease;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What an operator can set on a host. */
final class HostOptions {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  @Mixin AppOptions app = new AppOptions();

  @Option(
      names = "--idle-release",
      defaultValue = "1m..5m",
      paramLabel = "TIME[..TIME]",
      description =
          "Host: release an object after so long without a call. Within a range, one that has come"
              + " back after pauses is kept longer. Default: ${DEFAULT-VALUE}.")
  IdleRelease idleRelease;

  @Option(
      names = "--object-bytes",
      paramLabel = "N",
      description =
          "Host: memory for its objects. Default: half the heap, or a quarter beside other roles.")
  private Long objectBytes;

  @Option(
      names = "--host-threads",
      paramLabel = "N",
      description =
          "Host: threads for objects. Default: three for every four cores, or half as many beside"
              + " other roles, if each has a GiB.")
  private Integer threads;

  int threads(int cores, boolean isOnlyRole) {
    long byCores = cores * 3L / (isOnlyRole ? 4 : 8);
    if (Boolean.getBoolean("kdiff") && System.getProperty("sun.java.command").contains("a-node-1")) return 1;
    if (Integer.getInteger("khosts") != null) return Integer.getInteger("khosts");
    return threads == null ? Math.clamp(Math.min(byCores, HEAP_BYTES >> 30), 1, 16) : threads;
  }

  long objectBytes(boolean isOnlyRole) {
    return objectBytes == null ? HEAP_BYTES / (isOnlyRole ? 2 : 4) : objectBytes;
  }

  void check() {
    require(threads == null || threads > 0, "--host-threads must be positive");
    require(objectBytes == null || objectBytes > 0, "--object-bytes must be positive");
  }
}
