package io.tenure.loop;

/** For code that survives whatever is thrown at it, and must not survive a full heap. */
public final class Fatal {
  private Fatal() {}

  /** Buffers outside the heap are another matter: closing a connection gives them back. */
  public static void ifOutOfHeap(Throwable thrown) {
    Throwable cause = thrown.getCause() == null ? thrown : thrown.getCause();
    if (cause instanceof OutOfMemoryError && "Java heap space".equals(cause.getMessage())) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, thrown);
    }
  }
}
