package io.tenure.bench.flood;

import io.tenure.bench.report.Waits;
import java.util.List;
import java.util.stream.Stream;

/** What became of a crowd's writes in one round, second by second. */
final class Score {
  static final long SECOND_NANOS = 1_000_000_000;

  /** Waits belong to the second in which the write was due; the rest to when it happened. */
  static final class Span {
    final Waits aboveFloor = new Waits(2);
    final Waits refusals = new Waits(2);
    final Waits lateness = new Waits(2);
    long firstAttempts;
    long attempts;
    long good;
    long late;
    long otherErrors;

    void add(Span other) {
      aboveFloor.add(other.aboveFloor);
      refusals.add(other.refusals);
      lateness.add(other.lateness);
      firstAttempts += other.firstAttempts;
      attempts += other.attempts;
      good += other.good;
      late += other.late;
      otherErrors += other.otherErrors;
    }

    long offered() {
      return lateness.count();
    }

    long shed() {
      return refusals.count() + otherErrors + aboveFloor.failed();
    }
  }

  final long startNanos;
  final int seconds;
  private final List<Span> spans;

  Score(long startNanos, int seconds) {
    this.startNanos = startNanos;
    this.seconds = seconds;
    // One more, for all that happens after the end.
    spans = Stream.generate(Span::new).limit(seconds + 1L).toList();
  }

  Span at(long nanos) {
    return second(Math.clamp((nanos - startNanos) / SECOND_NANOS, 0, seconds));
  }

  Span second(int second) {
    return spans.get(second);
  }

  Span between(int fromSecond, int toSecond) {
    Span sum = new Span();
    spans.subList(fromSecond, toSecond).forEach(sum::add);
    return sum;
  }

  Span from(int second) {
    return between(second, spans.size());
  }

  void add(Score other) {
    for (int second = 0; second <= seconds; second++) {
      second(second).add(other.second(second));
    }
  }
}
