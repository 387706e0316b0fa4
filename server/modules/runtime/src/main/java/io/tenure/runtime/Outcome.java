package io.tenure.runtime;

import com.google.protobuf.ByteString;

/** How a turn ended. Only one that returned keeps its writes. */
public sealed interface Outcome {
  record Returned(ByteString json) implements Outcome {}

  /** The arguments do not fit the method, which therefore did not run. */
  record BadArguments(String detail) implements Outcome {}

  /**
   * The object refused the call.
   *
   * @param code empty if it gave none
   * @param data JSON
   */
  record Rejected(String detail, String code, String data) implements Outcome {
    public Rejected(String detail) {
      this(detail, "", "null");
    }
  }

  /** The object's code threw unexpectedly, or could not be run. */
  record Failed(String detail) implements Outcome {}

  /**
   * It cannot finish just now, and may be tried again as it is.
   *
   * @param hasCalledOut an object that it called may have been changed
   * @param isAttempt false if the host did not start the code, or cut it short for its own reasons
   */
  record Unavailable(String detail, boolean hasCalledOut, boolean isAttempt) implements Outcome {
    public Unavailable(String detail, boolean hasCalledOut) {
      this(detail, hasCalledOut, /* isAttempt= */ true);
    }
  }

  /** It failed by taking more time or memory than a host can give, and counts as a strike. */
  record Harmed(String detail, boolean stillRuns) implements Outcome {}

  /**
   * The code had no fair run. Such work has not failed, uses up no attempt, and keeps its place.
   */
  static Unavailable notRun(String detail) {
    return new Unavailable(detail, /* hasCalledOut= */ false, /* isAttempt= */ false);
  }

  /** False only for {@link #notRun}. */
  default boolean isAttempt() {
    return true;
  }
}
