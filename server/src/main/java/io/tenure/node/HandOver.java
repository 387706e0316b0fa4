package io.tenure.node;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a node's work over before its process ends. It needs no coordinator, and no promise rests
 * on it: a step that takes too long is given up, and what is left is an ordinary failover.
 */
final class HandOver {
  private static final Logger log = LoggerFactory.getLogger(HandOver.class);

  // Together less than the ten seconds after which a container is usually killed.
  private static final Duration HOST_LIMIT = Duration.ofSeconds(5);
  private static final Duration STORE_LIMIT = Duration.ofSeconds(3);
  private static final Duration EDGE_LIMIT = Duration.ofSeconds(7);

  /** This is a part of the store's limit. */
  private static final Duration ARCHIVE_LIMIT = Duration.ofSeconds(1);

  /** Leaves time for the errors of the last calls, and for the frames that close sockets. */
  private static final Duration EDGE_PATIENCE = EDGE_LIMIT.minusMillis(300);

  /** From the start of the stop, like the edge's limit. */
  private static final Duration VOTERS_LIMIT = HOST_LIMIT.plus(STORE_LIMIT);

  /** For the last answers to leave, and for those who still call here to be sent on. */
  private static final Duration LINGER = Duration.ofMillis(300);

  private static final Duration POLL = Duration.ofMillis(20);

  private final long startedNanos = System.nanoTime();

  /** Leases go before leadership, so that no call has to wait for both. */
  void take(
      Optional<EdgeRole> edge,
      Duration edgeNotice,
      Optional<HostRole> host,
      Optional<ReplicaRoles> replicas) {
    log.info("Stopping");
    Optional<BooleanSupplier> clientsHaveGone = edge.map(it -> it.leave(edgeNotice, EDGE_PATIENCE));
    await(host.map(HostRole::leave), "leases", elapsed().plus(HOST_LIMIT));
    Duration storeDeadline = elapsed().plus(STORE_LIMIT);
    await(replicas.map(ReplicaRoles::deliverHistory), "changes", elapsed().plus(ARCHIVE_LIMIT));
    await(replicas.map(ReplicaRoles::stopLeading), "groups", storeDeadline);
    await(replicas.map(it -> it::areReadyToStop), "votes", VOTERS_LIMIT);
    await(clientsHaveGone, "clients", edgeNotice.plus(EDGE_LIMIT));
    LockSupport.parkNanos(LINGER.toNanos());
    log.info("Stopped");
  }

  private void await(Optional<BooleanSupplier> isDone, String what, Duration deadline) {
    if (isDone.isEmpty()) {
      return;
    }
    while (!isDone.get().getAsBoolean()) {
      if (elapsed().compareTo(deadline) > 0) {
        log.warn("Could not hand all {} over in time", what);
        return;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    log.info("All {} are handed over, after {} ms", what, elapsed().toMillis());
  }

  private Duration elapsed() {
    return Duration.ofNanos(System.nanoTime() - startedNanos);
  }
}
