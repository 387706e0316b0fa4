package io.tenure.torture.check;

import static io.tenure.torture.history.Promise.AT_MOST_ONCE;
import static io.tenure.torture.history.Promise.LINEARIZABLE;
import static io.tenure.torture.history.Promise.SAVED;

import io.tenure.torture.history.Entry.Call;
import java.util.Arrays;
import java.util.List;

/** Counters. Every add is by 1, so a value is a version, and adds in doubt are interchangeable. */
final class CounterCheck {
  private CounterCheck() {}

  static void check(List<Operation> operations, Verdict verdict) {
    List<Sighting> sightings =
        operations.stream()
            .filter(Operation::acknowledged)
            .map(operation -> Sighting.of(operation, operation.result().asLong(-1)))
            .toList();
    VersionCheck.check(sightings, verdict);
    checkAudits(sightings, verdict);

    long[] acknowledgedValues =
        sightings.stream().filter(Sighting::writes).mapToLong(Sighting::version).sorted().toArray();
    long[] doubtfulSendsMicros =
        operations.stream()
            .filter(operation -> operation.writes() && operation.inDoubt())
            .mapToLong(Operation::fromMicros)
            .sorted()
            .toArray();
    for (Sighting sighting : sightings) {
      verdict.require(
          LINEARIZABLE,
          sighting.version() >= (sighting.writes() ? 1 : 0),
          "no adds lead to this value",
          sighting.evidence());
      // Each step up to this value that no acknowledgement claims needs an add in doubt.
      long unclaimed = sighting.version() - countUpTo(acknowledgedValues, sighting.version());
      if (!verdict.require(
          AT_MOST_ONCE,
          unclaimed <= countUpTo(doubtfulSendsMicros, sighting.untilMicros()),
          "the value is higher than the adds explain: one applied twice, or though it was refused",
          sighting.evidence())) {
        return;
      }
    }
  }

  /** Later adds may have made a lost add's value again, but then the total is still too low. */
  private static void checkAudits(List<Sighting> sightings, Verdict verdict) {
    for (Sighting audit : sightings) {
      if (audit.evidence() instanceof Call call && call.purpose() == Call.Purpose.AUDIT) {
        long adds =
            sightings.stream()
                .filter(it -> it.writes() && it.untilMicros() < audit.fromMicros())
                .count();
        verdict.require(
            SAVED, adds <= audit.version(), "more adds were acknowledged than the total has", call);
      }
    }
  }

  private static int countUpTo(long[] sorted, long limit) {
    int index = Arrays.binarySearch(sorted, limit);
    int count = index < 0 ? -index - 1 : index;
    while (count < sorted.length && sorted[count] == limit) {
      count++;
    }
    return count;
  }
}
