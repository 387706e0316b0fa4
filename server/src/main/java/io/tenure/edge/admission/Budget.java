package io.tenure.edge.admission;

import java.util.concurrent.atomic.LongAdder;

/** Bounds one kind of buffer, for each of an edge's threads and for all of them together. */
public final class Budget {
  private final long reservedBytes;
  private final long threadBytes;
  private final long processBytes;
  private final LongAdder allBytes = new LongAdder();

  /**
   * @param reservedBytes a thread may hold so much whatever the others do, and so under an ordinary
   *     load never reads their total
   */
  public Budget(long reservedBytes, long threadBytes, long processBytes) {
    this.reservedBytes = reservedBytes;
    this.threadBytes = threadBytes;
    this.processBytes = processBytes;
  }

  public Share newShare() {
    return new Share();
  }

  /** One thread's part, for that thread alone. */
  public final class Share {
    private long bytes;

    private Share() {}

    public long bytes() {
      return bytes;
    }

    public boolean isExceeded() {
      return bytes > threadBytes || (bytes > reservedBytes && allBytes.sum() > processBytes);
    }

    public void add(long changeBytes) {
      bytes += changeBytes;
      allBytes.add(changeBytes);
    }
  }
}
