package io.tenure.legacy;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.OutboxItem;

/**
 * While a cluster still had the first format, hosts from 0.2.0 to 02eea3b8 could write no dead
 * letter. They <em>parked</em> it instead: it went back into the outbox, as the input of an effect
 * whose class no jar has. The shard keeps waking such an object until its letters have been moved.
 */
public final class ParkedLetters {
  public static final String EFFECT_CLASS = "(a dead letter that waits for the upgrade to end)";

  private ParkedLetters() {}

  public static boolean includes(OutboxItem item) {
    return item.getEffectClass().equals(EFFECT_CLASS);
  }

  /** Whether the cluster was stopped before any host could begin to move them. */
  public static boolean mayAwaitMoving(ClusterMap map) {
    return map.getUpgradedFrom() == EarlierFormats.FIRST;
  }
}
