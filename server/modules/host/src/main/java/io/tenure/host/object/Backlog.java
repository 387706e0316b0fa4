package io.tenure.host.object;

import io.tenure.flow.OverloadDetector;
import java.time.Duration;

/**
 * Measures how fast one object serves its queue, and so how long a call would wait in it. An object
 * has one only while it has a queue.
 */
final class Backlog {
  private static final Duration TARGET = Duration.ofMillis(200);

  /**
   * A sample needs this many calls, unless the object's own turns are too slow for that. So a few
   * calls that each waited for an election or a distant shard make only one sample between them.
   */
  private static final int CALLS_PER_SAMPLE = 8;

  /** However quick the object is, its queue is on target when it is a fifth full. */
  private static final long LEAST_NANOS_PER_CALL = TARGET.toNanos() / (CallQueue.MAX_WAITING / 5);

  /** With this much work at its quickest pace, an object would miss the last calls' deadlines. */
  private static final long HOPELESS_NANOS = Duration.ofMillis(7500).toNanos();

  private static final int SAMPLES_FOR_QUICKEST_PACE = 8;

  /** Code that will take microseconds once it is compiled takes up to a millisecond at first. */
  private static final long CHEAP_COLD_CODE_NANOS = Duration.ofMillis(3).toNanos();

  /** Once calls have waited this long, no time is left for their host to warm up. */
  private static final long LONGEST_COLD_WAIT_NANOS = Duration.ofSeconds(8).toNanos();

  final OverloadDetector detector;

  private long lastServedNanos;
  private long sampleStartNanos;
  private long codeNanosPerCall;
  private long sampledCodeNanos;
  private int sampledCalls;
  private long sampledNanos;
  private long sampledTurnNanos;
  private long earlierNanosPerCall;
  private long nanosPerCall;
  private long quickestTurnNanos = Long.MAX_VALUE;
  private int samples;

  /** How many more samples the latest cheap turn speaks for, which are its own and the next. */
  private int cheapSamplesLeft;

  /** A pass serves as many calls as were waiting at its start. It is 0 unless the queue is long. */
  private int waitingAtPassStart;

  private int servedInPass;

  Backlog(int waiting, long nowNanos) {
    detector = new OverloadDetector(TARGET, waiting, nowNanos);
    lastServedNanos = nowNanos;
    sampleStartNanos = nowNanos;
  }

  /**
   * {@code turnNanos} is how long the call's turn took with its wait for a thread, and {@code
   * codeNanos} without.
   */
  void served(
      long queuedNanos,
      long turnNanos,
      long codeNanos,
      boolean isHostCold,
      int stillWaiting,
      long nowNanos) {
    detector.served();
    sampledCalls++;
    servedInPass++;
    sampledNanos += Math.min(nowNanos - lastServedNanos, nowNanos - queuedNanos);
    sampledTurnNanos += turnNanos;
    sampledCodeNanos += codeNanos;
    cheapSamplesLeft = codeNanos < CHEAP_COLD_CODE_NANOS ? 2 : cheapSamplesLeft;
    lastServedNanos = nowNanos;
    // Edges may let only a trickle through, which must not keep an old pace and its verdict alive.
    boolean isStale = detector.isOverloaded() && nowNanos - sampleStartNanos >= TARGET.toNanos();
    if (isStale
        || sampledTurnNanos >= TARGET.toNanos()
        || (sampledNanos >= TARGET.toNanos() && sampledCalls >= CALLS_PER_SAMPLE)
        || detector.hasSurgedTo(stillWaiting)) {
      // The better of two samples counts, since one long wait says nothing about the object.
      long latest = sampledNanos / sampledCalls;
      nanosPerCall = Math.min(latest, earlierNanosPerCall);
      earlierNanosPerCall = latest;
      codeNanosPerCall = Math.min(nanosPerCall, sampledCodeNanos / sampledCalls);
      // A cold host that is short of cores serves cheap calls at a hundredth of its later pace.
      boolean willSpeedUp =
          isHostCold
              && cheapSamplesLeft > 0
              && stillWaiting <= OverloadDetector.BURST_CALLS
              && nowNanos - queuedNanos < LONGEST_COLD_WAIT_NANOS;
      cheapSamplesLeft = Math.max(0, cheapSamplesLeft - 1);
      detector.observe(stillWaiting, delayNanos(stillWaiting), willSpeedUp, nowNanos);
      quickestTurnNanos = Math.min(quickestTurnNanos, sampledTurnNanos / sampledCalls);
      if (++samples >= SAMPLES_FOR_QUICKEST_PACE
          && !willSpeedUp
          && stillWaiting * quickestTurnNanos > HOPELESS_NANOS) {
        detector.declareOverloaded(nowNanos);
      }
      endPassIfDue(stillWaiting, willSpeedUp, nowNanos);
      sampledCalls = 0;
      sampledNanos = 0;
      sampledTurnNanos = 0;
      sampledCodeNanos = 0;
      sampleStartNanos = nowNanos;
    }
  }

  /** A queue that refills in bursts shrinks in most samples, so only a whole pass shows it. */
  private void endPassIfDue(int stillWaiting, boolean willSpeedUp, long nowNanos) {
    if (willSpeedUp || delayNanos(stillWaiting) <= OverloadDetector.BURST_NANOS) {
      waitingAtPassStart = 0;
    } else if (servedInPass >= waitingAtPassStart) {
      int drained = waitingAtPassStart - stillWaiting;
      if (waitingAtPassStart > 0 && drained < OverloadDetector.LEAST_DRAIN * servedInPass) {
        detector.declareOverloaded(nowNanos);
      }
      waitingAtPassStart = stillWaiting;
      servedInPass = 0;
    }
  }

  /**
   * The first few calls count only for the time that their code takes. The rest of their pace is a
   * wait for the host, for storage or for another object, which fewer calls would not shorten.
   */
  long delayNanos(int waiting) {
    int few = Math.min(waiting, CallQueue.SHORTEST_QUEUE);
    return few * codeNanosPerCall + (waiting - few) * Math.max(nanosPerCall, LEAST_NANOS_PER_CALL);
  }

  long idleNanos(long nowNanos) {
    return nowNanos - lastServedNanos;
  }
}
