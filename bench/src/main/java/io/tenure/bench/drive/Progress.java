package io.tenure.bench.drive;

import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** What the lanes have done since the last progress line. Any thread may add to it. */
final class Progress {
  private final LongAdder inFlight = new LongAdder();
  private final LongAdder answered = new LongAdder();
  private final LongAdder retried = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private final LongAccumulator longestNanos = new LongAccumulator(Math::max, 0);
  private final AtomicReference<String> trouble = new AtomicReference<>();
  private long answeredBeforeLine;

  void sent() {
    inFlight.increment();
  }

  void answered(long waitNanos) {
    inFlight.decrement();
    answered.increment();
    longestNanos.accumulate(waitNanos);
  }

  void failed() {
    inFlight.decrement();
    failed.increment();
  }

  void retried() {
    retried.increment();
  }

  /** Only the first trouble since the last line is shown. */
  void troubled(String what) {
    trouble.compareAndSet(null, what);
  }

  String takeTrouble() {
    String what = trouble.getAndSet(null);
    return what == null ? "" : "; " + what.strip();
  }

  /** Only for the thread that takes the lines. */
  long answersSoFar() {
    return answeredBeforeLine + answered.sum();
  }

  String takeLine(long sinceNanos) {
    long answers = answered.sumThenReset();
    answeredBeforeLine += answers;
    return "%d answers/s, longest %d ms, %d in flight, %d retried, %d failed%s"
        .formatted(
            Math.round(answers * 1e9 / sinceNanos),
            longestNanos.getThenReset() / 1_000_000,
            inFlight.sum(),
            retried.sumThenReset(),
            failed.sumThenReset(),
            takeTrouble());
  }
}
