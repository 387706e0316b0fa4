package io.tenure.bench.flood;

/** An addition on its way, through all its attempts. */
final class Write {
  final Target target;
  final Score score;
  final long dueNanos;
  final long floorNanos;

  String key;
  int known;
  int attempts;
  long sentNanos;

  /** Some attempt may have been applied. */
  boolean inDoubt;

  Write(Target target, Score score, long dueNanos, long floorNanos) {
    this.target = target;
    this.score = score;
    this.dueNanos = dueNanos;
    this.floorNanos = floorNanos;
  }
}
