package io.tenure.kv;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A {@linkplain Table#readAside read aside} that runs once, however often it is requested.
 *
 * <p>A table may drop a read without a word, so whoever needs one requests it again from time to
 * time. If each request ran, a read that is merely slow would soon take every reader thread.
 */
public final class SingleRead {
  private final Table table;
  private final Runnable read;
  private final AtomicBoolean hasBegun = new AtomicBoolean();

  public SingleRead(Table table, Runnable read) {
    this.table = table;
    this.read = read;
  }

  public void request() {
    if (!hasBegun.get()) {
      table.readAside(this::runUnlessBegun);
    }
  }

  private void runUnlessBegun() {
    if (hasBegun.compareAndSet(false, true)) {
      try {
        read.run();
      } catch (RuntimeException | Error e) {
        hasBegun.set(false); // The next request tries again.
        throw e;
      }
    }
  }
}
