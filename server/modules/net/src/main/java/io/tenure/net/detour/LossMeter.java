package io.tenure.net.detour;

import java.util.ArrayDeque;

/**
 * Tells whether the direct route to one peer loses too many packets to be of use.
 *
 * <p>TCP doubles its pause with every loss in a row. Once about a third of the packets are lost,
 * connections stall for seconds again and again, but never for long enough to pass for cut. A real
 * cut delivers nothing, and a full link loses a few packets in a hundred, so neither counts here.
 *
 * <p>It does no I/O and reads no clock.
 */
public final class LossMeter {
  private static final int WINDOW_SECONDS = 5;

  /** A short cut looks lossy in the second in which it begins, and in the one in which it ends. */
  private static final int LEAST_LOSSY_SECONDS = 3;

  private static final int LEAST_LOST_PACKETS = 10;
  private static final int LEAST_LOST_PERCENT = 30;

  private final ArrayDeque<PacketCounts> seconds = new ArrayDeque<>();
  private PacketCounts thisSecond = PacketCounts.NONE;

  public void add(PacketCounts counts) {
    thisSecond = thisSecond.plus(counts);
  }

  public void endSecond() {
    if (seconds.size() == WINDOW_SECONDS) {
      seconds.remove();
    }
    seconds.add(thisSecond);
    thisSecond = PacketCounts.NONE;
  }

  public boolean isLossy() {
    PacketCounts all = seconds.stream().reduce(PacketCounts.NONE, PacketCounts::plus);
    return seconds.stream().filter(it -> it.delivered() > 0 && it.lost() > 0).count()
            >= LEAST_LOSSY_SECONDS
        && all.lost() >= LEAST_LOST_PACKETS
        && 100L * all.lost() >= LEAST_LOST_PERCENT * ((long) all.lost() + all.delivered());
  }

  public boolean hasSeenNoLoss() {
    return seconds.stream().allMatch(it -> it.lost() <= 0);
  }
}
