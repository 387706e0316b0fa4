package io.tenure.net;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tenure.wire.Hello;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.Future;

/**
 * Which process speaks for one peer's id. Two at once could vote twice, or one could vote without
 * the entries that the other acknowledged. So only one is heard at a time, and one that has been
 * replaced is never heard again. A second process is then no worse than a restart on an old disk.
 *
 * <p>A hello may come late, from a process that is long dead, and must not cost its successor
 * anything. So a process is dismissed only once another has proved to be alive after it began.
 *
 * <p>A running process need not be connected to all of its peers. So before a new one is let in
 * from another address, the old address is dialled. Otherwise this node would dismiss the running
 * process while a node that is connected to it dismissed the new one, and neither would be left.
 *
 * <p>In a partition, two processes may each be heard by some of their peers. If all went by who
 * came first, both would be dismissed. So the one that started later is never dismissed for having
 * been out of reach, and once it is {@linkplain Hello#getIsEstablished established} it displaces
 * the other, even at a node that has already turned it away in the other's favour. Wrong clocks can
 * only change which of the two is left.
 */
final class IncarnationGuard {
  enum Verdict {
    ADMITTED,
    /** It may ask again, by when the process in its way will have answered or been dropped. */
    UNDECIDED,
    DISMISSED
  }

  /** One connection's claim to the id. */
  interface Claim {
    /** {@link Hello#getProcess}. */
    long process();

    /** {@link Hello#getStartedMillis}. */
    long startedMillis();

    /** {@link Hello#getIsEstablished}. */
    boolean isEstablished();

    /** Closes its connection, so that nothing more is heard from it. */
    void close();

    /** When its connection was opened. */
    long sinceNanos();

    /** Asks for a sign of life that names the rival, and ends the claim if there is none. */
    void challenge(long rival);

    /**
     * Dials the address at which the id was last known, unless that is this claim's own. It is done
     * once a process there has made its claim, or has had the time to.
     */
    Future<?> seekRival();
  }

  private static final int MOST_REMEMBERED = 64;

  private final List<Claim> admitted = new ArrayList<>();
  private final SequencedSet<Long> replaced = new LinkedHashSet<>();

  /** Those that asked while another process was connected and answered. */
  private final SequencedSet<Long> turnedAway = new LinkedHashSet<>();

  private final SequencedMap<Long, Future<?>> searchesByNewcomer = new LinkedHashMap<>();
  private OptionalLong incumbent = OptionalLong.empty();
  private long incumbentSinceNanos;
  private long incumbentStartedMillis;

  Verdict judge(Claim claim) {
    if (claim.isEstablished() && startedLater(claim.startedMillis(), incumbentStartedMillis)) {
      turnedAway.remove(claim.process());
    }
    if (replaced.contains(claim.process()) || turnedAway.contains(claim.process())) {
      return Verdict.DISMISSED;
    }
    boolean mayBeStale = wouldReplace(claim) && claim.sinceNanos() - incumbentSinceNanos < 0;
    if (claim.isEstablished()) {
      for (Claim other : rivalsOf(claim)) {
        if (startedLater(claim.startedMillis(), other.startedMillis())) {
          admitted.remove(other);
          other.close();
        }
      }
    }
    List<Claim> others = rivalsOf(claim);
    others.forEach(other -> other.challenge(claim.process()));
    if (isSeekingRivalOf(claim, others) || !others.isEmpty() || mayBeStale) {
      return Verdict.UNDECIDED;
    }
    admitted.add(claim);
    return Verdict.ADMITTED;
  }

  /**
   * An admitted process has answered our hello. This comes before anything it says is heeded.
   * Returns the process that is dismissed in its favour, if there is one.
   */
  OptionalLong confirmed(Claim claim, long nowNanos) {
    if (incumbent.isPresent() && !wouldReplace(claim)) {
      return OptionalLong.empty();
    }
    OptionalLong predecessor =
        startedLater(incumbentStartedMillis, claim.startedMillis())
            ? OptionalLong.empty()
            : incumbent;
    predecessor.ifPresent(process -> remember(process, replaced));
    incumbent = OptionalLong.of(claim.process());
    incumbentSinceNanos = nowNanos;
    incumbentStartedMillis = claim.startedMillis();
    return predecessor;
  }

  void ended(Claim claim) {
    admitted.remove(claim);
  }

  /** A connected process has answered the challenge that named this rival. */
  void turnAway(long rival) {
    remember(rival, turnedAway);
  }

  private static void remember(long process, SequencedSet<Long> among) {
    among.add(process);
    if (among.size() > MOST_REMEMBERED) {
      among.removeFirst();
    }
  }

  /** Each newcomer waits for one search. A challenge to a connected rival takes its place. */
  private boolean isSeekingRivalOf(Claim claim, List<Claim> connectedRivals) {
    if (claim.isEstablished() || incumbent.equals(OptionalLong.of(claim.process()))) {
      return false;
    }
    Future<?> search =
        searchesByNewcomer.computeIfAbsent(
            claim.process(),
            _ -> connectedRivals.isEmpty() ? claim.seekRival() : completedFuture(null));
    if (searchesByNewcomer.size() > MOST_REMEMBERED) {
      searchesByNewcomer.pollFirstEntry();
    }
    return !search.isDone();
  }

  private List<Claim> rivalsOf(Claim claim) {
    return admitted.stream().filter(it -> it.process() != claim.process()).toList();
  }

  private static boolean startedLater(long millis, long thanMillis) {
    return thanMillis != 0 && millis > thanMillis;
  }

  private boolean wouldReplace(Claim claim) {
    return incumbent.isPresent() && incumbent.getAsLong() != claim.process();
  }
}
