package io.tenure.testkit.bank;

import java.util.List;

/**
 * What a step reports to its caller: the state in which it found its account, and the outcome of
 * each of its calls.
 *
 * @param failure the code of the failure that the caller caught, or empty if the step returned
 */
record Outcome(String failure, long version, int digest, List<Outcome> calls) {
  boolean hasReturned() {
    return failure.isEmpty();
  }
}
