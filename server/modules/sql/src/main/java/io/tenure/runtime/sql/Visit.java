package io.tenure.runtime.sql;

import io.tenure.runtime.Violation;
import io.tenure.runtime.sandbox.StopCheck;
import io.tenure.runtime.scheduling.DeepThread;
import java.util.function.Supplier;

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

  /** In less time than this, SQLite can fill only a few MiB of a stack. */
  private static final long BRIEF_NANOS = 1_000_000;

  private NativeStack stack = NativeStack.ofThisThread();
  private long stackLeftAtStartBytes;
  private Connection connection;
  private volatile Throwable fault;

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

  /** Goes on with this visit on a {@link DeepThread}. */
  <T> T onDeepStack(Supplier<T> work) {
    return DeepThread.call(() -> continueOnThisThread(work), this::failIfToldToStop);
  }

  private <T> T continueOnThisThread(Supplier<T> work) {
    NativeStack ownersStack = stack;
    long ownersLeftBytes = stackLeftAtStartBytes;
    NativeStack deepStack = NativeStack.ofThisThread();
    long startNanos = System.nanoTime();
    try {
      OF_THREAD.set(this);
      stack = deepStack;
      stackLeftAtStartBytes = deepStack.leftBytes();
      return work.get();
    } finally {
      stack = ownersStack;
      stackLeftAtStartBytes = ownersLeftBytes;
      if (System.nanoTime() - startNanos > BRIEF_NANOS) {
        deepStack.releaseUnusedMemory();
      }
    }
  }

  private void failIfToldToStop() {
    try {
      StopCheck.checkLoop();
    } catch (Throwable thrown) {
      fail(thrown);
    }
  }

  synchronized void fail(Throwable thrown) {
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
