package io.tenure.store.shard.transfers;

import io.tenure.store.shard.leading.GroupLocator;
import io.tenure.wire.Address;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.Outbox;
import java.util.ArrayDeque;
import java.util.Collection;

/**
 * Has hosts claim again the objects that a transfer has stopped, before their next calls come.
 * Otherwise each one's first read would wait for its claim to be logged. Nothing depends on this.
 */
final class Reclaims {
  /**
   * This makes 2,000 a second, so that the claims do not delay the objects that are being called.
   */
  private static final int PER_TICK = 200;

  private static final int MOST_WAITING = 100 * PER_TICK;

  private final Outbox outbox;
  private final GroupLocator groups;
  private final ArrayDeque<ClaimAhead> waiting = new ArrayDeque<>(0);

  Reclaims(Outbox outbox, GroupLocator groups) {
    this.outbox = outbox;
    this.groups = groups;
  }

  /** Takes the shard that has the objects now. */
  void add(int shard, Collection<String> objects) {
    objects.stream()
        .limit(MOST_WAITING - waiting.size())
        .map(object -> ClaimAhead.newBuilder().setShard(shard).setObject(object).build())
        .forEach(waiting::add);
  }

  void tick() {
    for (int i = 0; i < PER_TICK && !waiting.isEmpty(); i++) {
      ClaimAhead claim = waiting.remove();
      groups
          .rightfulHost(claim.getShard(), claim.getObject())
          .ifPresent(host -> outbox.send(Address.host(host), claim));
    }
  }
}
