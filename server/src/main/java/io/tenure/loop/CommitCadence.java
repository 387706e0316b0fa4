package io.tenure.loop;

/**
 * The {@link Cadence} of a stream of commits, whose patience is a small part of what a commit takes
 * anyway. So where the replicas are near each other, there is no beat.
 */
public final class CommitCadence {
  /** The least time of this many commits, or of up to twice as many, is taken for their usual. */
  private static final int COMMITS_REMEMBERED = 8;

  /** Each sender's batch costs as much as some commits, so many senders need more company. */
  private static final int COMPANY_PER_SENDER = 4;

  private final Cadence cadence;
  private int company = Cadence.COMPANY;
  private long leastNanos = Long.MAX_VALUE;
  private long leastBeforeNanos = Long.MAX_VALUE;
  private int commits;

  public CommitCadence(long nowNanos) {
    cadence = new Cadence(nowNanos);
  }

  public Beat beat(CpuLoad cpu) {
    return isNear() ? Beat.NONE : cadence.beatFor(company, patienceNanos(), cpu);
  }

  /** Whether commits are known to be so quick that they have no patience for a beat. */
  public boolean isNear() {
    return patienceNanos() < Cadence.SHORT_PERIOD_NANOS;
  }

  public void arrived(int operations, int senders, long nowNanos) {
    cadence.arrived(operations, nowNanos);
    company = Knobs.on(1) ? 12 : Math.max(Cadence.COMPANY, Cadence.COMPANY / 2 + COMPANY_PER_SENDER * senders);
  }

  public void committed(long tookNanos) {
    if (commits++ % COMMITS_REMEMBERED == 0) {
      leastBeforeNanos = leastNanos;
      leastNanos = Long.MAX_VALUE;
    }
    leastNanos = Math.min(leastNanos, tookNanos);
  }

  /** An eighth, and half as much again, since a beat rounds down. */
  private long patienceNanos() {
    return Math.min(leastNanos, leastBeforeNanos) / 16 * 3;
  }
}
