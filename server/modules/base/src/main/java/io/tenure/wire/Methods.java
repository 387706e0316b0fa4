package io.tenure.wire;

/**
 * Calls that only Tenure itself may make. Their names have a parenthesis, which no method's has.
 */
public final class Methods {
  /** Deletes the object, and runs none of its code. */
  public static final String DELETE = "delete()";

  /**
   * Serves an {@link EraseRequest}, and its result is an {@link Erased}. It deletes the object with
   * its dead letters, its kept answers and its reasons for refusing messages and sockets, and bars
   * the restore of any earlier state.
   */
  public static final String ERASE = "erase()";

  /** Ends the object's quarantine and forgets its strikes, and runs none of its code. */
  public static final String END_QUARANTINE = "endQuarantine()";

  /** Serves a {@link DeadLetterRequest}, and runs none of the object's code. */
  public static final String DEAD_LETTERS = "deadLetters()";

  /** Runs a read-only statement in the object's database, and none of its code. */
  public static final String QUERY_DATABASE = "queryDatabase()";

  /** Serves a {@link RestoreRequest}, and runs none of the object's code. */
  public static final String RESTORE = "restore()";

  /** Asks the object to admit a socket. */
  public static final String CONNECT = "onConnect(Connection)";

  /** From a host of 0af4bc01 that looks for a deadlock. It is answered as an unknown method. */
  public static final String WAITS_FOR = "waitsFor()";

  /** From a host: the answers to some of its object's calls can be dropped. It runs no code. */
  public static final String RELEASE_ANSWERS = "releaseAnswers()";

  /** From a transaction's root: asks a callee to save its listed step, and to vote. */
  public static final String PREPARE = "prepare()";

  /** From a transaction's root: tells a callee whether the transaction has committed. */
  public static final String VERDICT = "verdict()";

  /** From a locked callee: asks the root what has become of the transaction. */
  public static final String INQUIRE = "inquire()";

  /** From a turn of a transaction: asks whether the transaction still holds the object. */
  public static final String CHECK = "check()";

  /** An HTTP request to an object's handler that may write. */
  public static final String WEB_WRITE = "onRequest(WebRequest)";

  /** Begins or resumes a lane's stream of raw sockets. See {@link RawCalls} for all these six. */
  public static final String RAW_RESUME = "resumeRawSockets()";

  /** Ends a stream whose sockets have all closed. */
  public static final String RAW_END = "endRawSockets()";

  public static final String RAW_CONNECT = "onConnect(raw Connection)";
  public static final String RAW_TEXT = "onText(String, String)";
  public static final String RAW_BYTES = "onBytes(String, byte[])";
  public static final String RAW_CLOSE = "closeRawSocket()";

  private Methods() {}

  /** Whether it is one of those by which objects settle a transaction. They run no code. */
  public static boolean isSignal(String method) {
    return method.equals(PREPARE)
        || method.equals(VERDICT)
        || method.equals(INQUIRE)
        || method.equals(CHECK);
  }

  /** Whether it is one that an operator makes, and that every type therefore has. */
  public static boolean isOperators(String method) {
    return method.equals(DELETE)
        || method.equals(ERASE)
        || method.equals(END_QUARANTINE)
        || method.equals(DEAD_LETTERS)
        || method.equals(QUERY_DATABASE)
        || method.equals(RESTORE);
  }

  /** Whether it is one that an edge makes for raw sockets. */
  public static boolean isRaw(String method) {
    return switch (method) {
      case RAW_TEXT, RAW_BYTES, RAW_CONNECT, RAW_CLOSE, RAW_RESUME, RAW_END -> true;
      default -> false;
    };
  }
}
