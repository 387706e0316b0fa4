package io.tenure.testkit.bank;

import java.util.List;
import java.util.stream.Stream;

/**
 * What one account does for a transfer, and the calls that it makes meanwhile.
 *
 * @param id the transfer's name, followed by the step's position in the tree, as in "t7.0.1"
 * @param amount what this account gets from its caller
 * @param caught which failures of this step its caller catches
 * @param timeoutMillis how long its caller waits for it
 */
public record Step(
    String id,
    String account,
    Kind kind,
    long amount,
    Extra extra,
    Ending ending,
    Caught caught,
    int timeoutMillis,
    List<Step> calls) {

  /** How the step is called, and whether it writes. */
  public enum Kind {
    /** Writes one entry before its calls, and one after them. */
    PAY,
    /** Writes nothing, but keeps its lock. */
    LOCK,
    /** A read-only method. */
    PEEK,
    /** Writes as {@link #PAY} does, in a transaction of its own. */
    INDEPENDENT
  }

  /** What else a step that writes does. */
  public enum Extra {
    NONE,
    MESSAGE,
    ALARM,
    EFFECT,
    DELETION
  }

  /** What the step does after its calls. */
  public enum Ending {
    RETURN,
    REJECT,
    CRASH
  }

  /** Sets of failures. */
  public enum Caught {
    NONE,
    ALL_BUT_TIMEOUTS,
    ALL
  }

  boolean writes() {
    return kind == Kind.PAY || kind == Kind.INDEPENDENT;
  }

  /** This step and all below it. */
  Stream<Step> tree() {
    return Stream.concat(Stream.of(this), calls.stream().flatMap(Step::tree));
  }
}
