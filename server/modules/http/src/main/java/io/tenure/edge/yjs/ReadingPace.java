package io.tenure.edge.yjs;

/** Whether a client reads one large message fast enough to finish it. */
final class ReadingPace {
  /** y-websocket gives up on a message that takes longer. */
  private static final double MOST_NANOS = 30e9;

  /** What is sent this early has mostly just filled the network's buffers. */
  private static final long FILLING_NANOS = 1_000_000_000;

  private final int messageBytes;
  private final long beganNanos;
  private int sentBytes;
  private long sentNanos;
  private int filledBytes;
  private long filledNanos;

  ReadingPace(int messageBytes, long nowNanos) {
    this.messageBytes = messageBytes;
    this.beganNanos = nowNanos;
  }

  void sent(int bytesSoFar, long nowNanos) {
    sentBytes = bytesSoFar;
    sentNanos = nowNanos;
    if (nowNanos - beganNanos < FILLING_NANOS) {
      filledBytes = bytesSoFar;
      filledNanos = nowNanos;
    }
  }

  /** Full buffers take more only in large steps, so the rate is measured up to the latest step. */
  boolean isOnSchedule(long nowNanos) {
    return isEnough(sentBytes, nowNanos - beganNanos)
        && isEnough(sentBytes - filledBytes, sentNanos - filledNanos);
  }

  private boolean isEnough(int bytes, long nanos) {
    return bytes >= nanos / MOST_NANOS * messageBytes;
  }
}
