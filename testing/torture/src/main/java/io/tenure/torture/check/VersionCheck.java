package io.tenure.torture.check;

import static io.tenure.torture.history.Promise.FENCED;
import static io.tenure.torture.history.Promise.LINEARIZABLE;
import static io.tenure.torture.history.Promise.SAVED;
import static io.tenure.torture.history.Promise.SOCKETS;
import static java.util.Comparator.comparingLong;

import io.tenure.torture.history.Entry.Call;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Linearizability where every answer names a version. The versions dictate the only possible total
 * order, so nothing is searched for: that order just has to agree with the clock.
 */
final class VersionCheck {
  private VersionCheck() {}

  static void check(List<Sighting> sightings, Verdict verdict) {
    checkOneWritePerVersion(sightings, verdict);
    checkRealTimeOrder(sightings, verdict);
    checkSocketOrder(sightings, verdict);
  }

  private static void checkOneWritePerVersion(List<Sighting> sightings, Verdict verdict) {
    Map<Long, Sighting> writes = new HashMap<>();
    for (Sighting write : sightings) {
      if (write.writes()) {
        Sighting rival = writes.putIfAbsent(write.version(), write);
        verdict.require(
            FENCED,
            rival == null,
            "two writes made the same version: the state forked, or one was lost",
            (rival == null ? write : rival).evidence(),
            write.evidence());
      }
    }
  }

  private static void checkRealTimeOrder(List<Sighting> sightings, Verdict verdict) {
    var newest =
        new HighWater<>(sightings, Sighting::untilMicros, comparingLong(Sighting::position));
    for (Sighting later : sightings) {
      Sighting earlier = newest.before(later.fromMicros());
      if (earlier == null) {
        continue;
      }
      boolean inOrder = earlier.position() <= later.position();
      verdict.require(
          LINEARIZABLE,
          inOrder,
          "the second call began after the first was over, yet comes before it",
          earlier.evidence(),
          later.evidence());
      if (later.evidence() instanceof Call call && call.purpose() == Call.Purpose.AUDIT) {
        verdict.require(
            SAVED, inOrder, "what a client saw is gone at the end", earlier.evidence(), call);
      }
    }
  }

  private static void checkSocketOrder(List<Sighting> sightings, Verdict verdict) {
    Map<Integer, Sighting> lastBySocket = new HashMap<>();
    List<Sighting> inOrderSent =
        sightings.stream()
            .filter(each -> each.operation() != null && each.operation().first().socket() != 0)
            .filter(each -> each.operation().appliedByFirstAttempt())
            .sorted(comparingLong(Sighting::fromMicros))
            .toList();
    for (Sighting next : inOrderSent) {
      Sighting last = lastBySocket.put(next.operation().first().socket(), next);
      if (last != null) {
        verdict.require(
            SOCKETS,
            last.position() <= next.position(),
            "one socket's calls applied out of the order sent",
            last.evidence(),
            next.evidence());
      }
    }
  }
}
