package io.tenure.wire;

import java.util.OptionalLong;

/**
 * A generation is one history of a set of objects. An ordinary cluster has generation 0. A cluster
 * that is founded to take a backup begins a new one, because the cluster that was backed up may
 * have gone on to grant epochs and to number events that the backup knows nothing of.
 *
 * <p>Nobody can ask a lost cluster how far it got, and one backup may be restored twice. So a
 * generation is not counted, but taken from the clock: it is the second in which the restore was
 * completed. Until then it is provisional, and starts as the second in which the cluster was
 * founded.
 */
public final class Generations {
  public static final String AWAITS_RESTORE =
      "this cluster serves nothing until ./tenure restore has filled it";

  /**
   * No object gets a new owner a million times a second, so no epoch of an earlier generation
   * reaches the floor of a later one. Epochs stay below 2^53, and so exact in JSON, until 2255.
   */
  private static final long EPOCHS_PER_SECOND = 1_000_000;

  private Generations() {}

  public static long foundedAt(long wallMillis) {
    return wallMillis / 1000;
  }

  /** Every epoch that is granted in this generation is higher. */
  public static long epochFloor(long generation) {
    return generation * EPOCHS_PER_SECOND;
  }

  public static boolean awaitsRestore(ClusterMapOrBuilder map) {
    return map.getGeneration() != 0 && !map.getRestore().getIsComplete();
  }

  /**
   * Whether a client's last event may be from another history than this cluster's. A client that
   * names no generation counts as having known only generation 0, so a restored cluster never
   * believes it.
   */
  public static boolean isAnotherHistory(ClusterMap map, OptionalLong named) {
    return named.orElse(0) != map.getGeneration();
  }

  /** Whether the cluster stems from a restore that did not note which cluster it came from. */
  public static boolean lacksAncestors(ClusterMapOrBuilder map) {
    return map.getGeneration() > 0 && map.getRestore().getAncestorsCount() == 0;
  }
}
