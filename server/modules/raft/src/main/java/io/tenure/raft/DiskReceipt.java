package io.tenure.raft;

import io.tenure.wire.ScrubReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Completes what a node's replicas say about their scrubs with a look at the disk, on another
 * thread. The look comes second, so no folder can be set aside unseen in between.
 */
final class DiskReceipt {
  private static final int MOST_NAMED = 8;

  /** Finds the files that no scrub covers, and may take back what the report claims. */
  interface Look {
    List<Path> findUncovered(ScrubReport.Builder claimed) throws IOException;
  }

  private final Path root;
  private final Executor background;
  private final AtomicBoolean isLooking = new AtomicBoolean();
  private volatile ScrubReport latest = ScrubReport.getDefaultInstance();

  DiskReceipt(Path root, Executor background) {
    this.root = root;
    this.background = background;
  }

  /** The receipt for about the previous call. It does not wait for the disk. */
  ScrubReport renew(ScrubReport.Builder claimed, Look look) {
    ScrubReport previous = latest;
    if (isLooking.compareAndSet(false, true)) {
      try {
        background.execute(() -> complete(claimed, look));
      } catch (RejectedExecutionException _) {
        // The node is stopping.
      }
    }
    return previous;
  }

  private void complete(ScrubReport.Builder claimed, Look look) {
    try {
      List<Path> uncovered = look.findUncovered(claimed);
      uncovered.stream()
          .map(Path::toString)
          .sorted()
          .limit(MOST_NAMED)
          .forEach(claimed::addSetAside);
      latest = claimed.build();
    } catch (IOException | UncheckedIOException _) {
      latest = claimed.addSetAside(root.toString()).build();
    } finally {
      isLooking.set(false);
    }
  }
}
