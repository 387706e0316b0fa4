package io.tenure.testkit.bank;

import java.util.List;

/**
 * One write in an account's book.
 *
 * @param version counts the account's writes from 1, through deletions, and numbers their events
 * @param digest a hash of the account's entries up to this one, which is also its event's data
 * @param what "in" before a step's calls, "out" after them, and "extra" for the later turn of its
 *     message, alarm or effect
 * @param outcome the step's outcome in an "out" entry, and otherwise empty
 */
record Entry(
    String account,
    long version,
    int digest,
    long balance,
    String what,
    String step,
    List<Outcome> outcome) {

  String label() {
    return what + " " + step;
  }
}
