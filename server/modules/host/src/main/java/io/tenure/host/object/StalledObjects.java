package io.tenure.host.object;

import io.tenure.host.commit.CommitStream;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.IntPredicate;

/**
 * The objects of one tenancy whose next turn waits for a renewal, or for room for its output. Those
 * that expect little output go first, so an ordinary write waits for one large commit, and not for
 * one from each object that makes them.
 */
public final class StalledObjects {
  private final SequencedSet<Activation> small = new LinkedHashSet<>();
  private final SequencedMap<Activation, Integer> large = new LinkedHashMap<>();

  public void add(Activation activation, int expectedBytes) {
    if (expectedBytes == 0) {
      small.add(activation);
    } else {
      large.put(activation, expectedBytes);
    }
  }

  /** Wakes all that may run, but of the large ones only as many as fill one window of commits. */
  public void wake(IntPredicate mayRun) {
    while (!small.isEmpty() && mayRun.test(0)) {
      small.removeFirst().advance();
    }
    long roomBytes = CommitStream.WINDOW_BYTES;
    while (roomBytes > 0 && !large.isEmpty() && mayRun.test(large.firstEntry().getValue())) {
      var next = large.pollFirstEntry();
      roomBytes -= next.getValue();
      next.getKey().advance();
    }
  }
}
