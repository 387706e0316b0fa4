package io.tenure.coordinator.shares;

import io.tenure.wire.Shares;
import java.util.Arrays;
import java.util.Map;

/** The coordinator's estimate of what one shard has in each share. */
final class Holding {
  /**
   * Each home's part of a share counts for this much even while it is empty. So a young cluster is
   * levelled by its number of shares, which is where its future names will go.
   */
  private static final double EMPTY_BYTES = 1024;

  /** For how many homes the shard has the share. */
  final int[] homes = new int[Shares.COUNT];

  final double[] bytes = new double[Shares.COUNT];
  final double[] callsPerSecond = new double[Shares.COUNT];

  /** The part of each share's bytes that no survey has reported by itself. */
  private final double[] guessedBytes = new double[Shares.COUNT];

  Holding() {
    Arrays.fill(homes, 1);
  }

  double weight(int share) {
    return bytes[share] + EMPTY_BYTES * homes[share];
  }

  double weight() {
    return weightWith(sum(bytes));
  }

  double weightWith(double totalBytes) {
    return totalBytes + EMPTY_BYTES * Arrays.stream(homes).sum();
  }

  double calls() {
    return sum(callsPerSecond);
  }

  static double sum(double[] values) {
    double sum = 0;
    for (double value : values) {
      sum += value;
    }
    return sum;
  }

  void give(int share, Holding to) {
    to.homes[share] += homes[share];
    to.bytes[share] += bytes[share];
    to.callsPerSecond[share] += callsPerSecond[share];
    to.guessedBytes[share] += guessedBytes[share];
    homes[share] = 0;
    guessedBytes[share] = 0;
    bytes[share] = 0;
    callsPerSecond[share] = 0;
  }

  /**
   * Takes a survey, which gives the total and the largest shares. Only growth is taken to be even,
   * since the shares that came from an older shard hold far more than the shard's own.
   */
  void measure(double totalBytes, Map<Integer, Double> large) {
    double rest = Math.max(0, totalBytes - large.values().stream().mapToDouble(it -> it).sum());
    double kept = Math.min(1, rest / Math.max(1, sum(guessedBytes)));
    double[] growth = spread(Math.max(0, rest - sum(guessedBytes)), Map.of());
    Arrays.setAll(guessedBytes, share -> kept * guessedBytes[share] + growth[share]);
    Arrays.setAll(bytes, share -> guessedBytes[share] + large.getOrDefault(share, 0.0));
  }

  /** Divides a total among the shares. Some have known parts, and the rest is taken to be even. */
  double[] spread(double total, Map<Integer, Double> known) {
    double knownTotal = known.values().stream().mapToDouble(Double::doubleValue).sum();
    double scale = knownTotal > total ? total / knownTotal : 1;
    double each = Math.max(0, total - knownTotal) / Math.max(1, Arrays.stream(homes).sum());
    double[] parts = new double[Shares.COUNT];
    Arrays.setAll(parts, share -> each * homes[share]);
    known.forEach((share, part) -> parts[share] += scale * part);
    return parts;
  }

  boolean has(int share) {
    return share >= 0 && share < Shares.COUNT && homes[share] > 0;
  }
}
