package io.tenure.client;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Chooses the edge to use. It stays with one until that fails, and then moves to the next. While it
 * is away from the nearest, it probes the nearer ones in the background, and returns to the first
 * that is ready. No call is ever risked on finding out whether an edge is back.
 */
final class EdgeSelector {
  static final Duration PROBE_INTERVAL = Duration.ofSeconds(10);

  private final List<URI> edges;
  private final Function<URI, CompletableFuture<Boolean>> probe;
  private final LongSupplier nanoTime;
  private int index;
  private long nextProbeNanos;

  EdgeSelector(
      List<URI> edges, Function<URI, CompletableFuture<Boolean>> probe, LongSupplier nanoTime) {
    this.edges = edges.stream().map(EdgeSelector::withoutFinalSlash).toList();
    this.probe = probe;
    this.nanoTime = nanoTime;
  }

  private static URI withoutFinalSlash(URI url) {
    return URI.create(url.toString().replaceFirst("/+$", ""));
  }

  synchronized URI current() {
    if (index > 0 && nanoTime.getAsLong() - nextProbeNanos >= 0) {
      postponeProbes();
      for (int i = 0; i < index; i++) {
        int nearer = i;
        probe.apply(edges.get(nearer)).thenAccept(isReady -> probed(nearer, isReady));
      }
    }
    return edges.get(index);
  }

  /** Many calls may report the same failure. Only the first report moves on. */
  synchronized void failed(URI edge) {
    if (edge.equals(edges.get(index))) {
      index = (index + 1) % edges.size();
      postponeProbes();
    }
  }

  private synchronized void probed(int nearer, boolean isReady) {
    if (isReady) {
      index = Math.min(index, nearer);
    }
  }

  private void postponeProbes() {
    nextProbeNanos = nanoTime.getAsLong() + PROBE_INTERVAL.toNanos();
  }
}
