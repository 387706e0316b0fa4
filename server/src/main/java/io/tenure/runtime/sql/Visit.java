package io.tenure.runtime.sql;

import io.tenure.runtime.Violation;

/**
 * A thread's stay in SQLite, on behalf of one connection. Callbacks find that connection here.
 *
 * <p>A callback must not throw, so it leaves its exception here and returns an error code. SQLite
 * may go on from some errors as if nothing had happened, and FTS5 may then miscount. So the
 * exception is thrown as soon as SQLite returns, whatever it returns, and the connection is closed.
 */
final class Visit implements AutoCloseable {
  private static final ThreadLocal<Visit> OF_THREAD = new ThreadLocal<>();

  /**
   * How deep SQLite may be in the stack when it allocates. It builds nested structures by recursion
   * that allocates, and later walks them with larger frames, for which the rest of its half is
   * kept.
   */
  private static final int MOST_STACK_BYTES = 192 << 10;

  private final NativeStack stack = new NativeStack();
  private long stackLeftAtStartBytes;
  private Connection connection;
  private Throwable fault;

  private Visit() {}

  static Visit begin(Connection connection) {
    Visit visit = OF_THREAD.get();
    if (visit == null) {
      visit = new Visit();
      OF_THREAD.set(visit);
    }
    visit.stackLeftAtStartBytes = visit.stack.leftBytes();
    if (visit.stackLeftAtStartBytes < visit.stack.sizeBytes() / 2) {
      throw new StackOverflowError("too little of the stack is left to run SQL");
    }
    visit.connection = connection;
    return visit;
  }

  /** Null while the library sets itself up. */
  static Visit current() {
    Visit visit = OF_THREAD.get();
    return visit == null || visit.connection == null ? null : visit;
  }

  Connection connection() {
    return connection;
  }

  void fail(Throwable thrown) {
    fault = fault != null ? fault : thrown;
  }

  boolean hasFailed() {
    return fault != null;
  }

  void throwIfFailed() {
    if (fault != null) {
      throw Native.unchecked(fault);
    }
  }

  void requireShallowStack() {
    if (stackLeftAtStartBytes - stack.leftBytes() > MOST_STACK_BYTES) {
      throw new Violation("the SQL is nested too deeply");
    }
  }

  @Override
  public void close() {
    connection = null;
    fault = null;
  }
}
