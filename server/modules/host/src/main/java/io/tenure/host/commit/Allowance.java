package io.tenure.host.commit;

/**
 * Keeps a tenancy's batches to the rate that its shard allows. A commit's size is known only
 * afterwards, so the balance may fall below zero. It saves up for a second at most.
 */
final class Allowance {
  private long bytesPerSecond;
  private double balanceBytes;
  private long setNanos;

  /** With 0, anything may be sent. */
  void set(long allowedBytesPerSecond, long nowNanos) {
    double earned = bytesPerSecond * ((nowNanos - setNanos) / 1e9);
    balanceBytes =
        allowedBytesPerSecond == 0
            ? 0
            : Math.min(balanceBytes + earned, (double) allowedBytesPerSecond);
    bytesPerSecond = allowedBytesPerSecond;
    setNanos = nowNanos;
  }

  void spend(int bytes) {
    if (bytesPerSecond != 0) {
      balanceBytes -= bytes;
    }
  }

  /** It changes for the better only with the shard's next answer, which a renewal brings. */
  boolean isOverdrawn() {
    return balanceBytes < 0;
  }
}
