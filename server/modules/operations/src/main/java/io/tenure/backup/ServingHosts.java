package io.tenure.backup;

import io.tenure.admin.RestoreClient;
import io.tenure.admin.Status;
import io.tenure.wire.RegistryCalls;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Waits until each shard of a cluster that has just been restored has a host that is ready. */
@FunctionalInterface
interface ServingHosts {
  Duration POLL = Duration.ofMillis(200);

  /** Why some objects are not served. */
  record Lack(String sentence, boolean needsOperator) {}

  /** Empty if they are all served. */
  Optional<Lack> await() throws BackupException, InterruptedException;

  static ServingHosts of(RestoreClient nodes, Duration patience) {
    return () -> askUntilReady(nodes, patience);
  }

  private static Optional<Lack> askUntilReady(RestoreClient nodes, Duration patience)
      throws BackupException, InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (true) {
      Optional<Lack> lack;
      try {
        lack = lackIn(nodes.status());
      } catch (RestoreClient.Failed e) {
        throw new BackupException(e.getMessage());
      }
      if (lack.isEmpty() || lack.get().needsOperator() || System.nanoTime() - deadlineNanos > 0) {
        return lack;
      }
      Thread.sleep(POLL);
    }
  }

  private static Optional<Lack> lackIn(Status status) {
    Optional<Lack> found = Optional.empty();
    for (Status.Group shard : status.groups()) {
      List<Status.Node> hosts =
          status.nodes().stream()
              .filter(it -> it.alive() && shard.hosts().contains(it.id()))
              .toList();
      if (!shard.kind().equals("shard") || hosts.stream().anyMatch(it -> it.obstacle() == null)) {
        continue;
      } else if (!hosts.isEmpty()
          && hosts.stream().allMatch(it -> it.obstacle().startsWith(RegistryCalls.CANNOT_RUN))) {
        Status.Node host = hosts.getFirst();
        return Optional.of(
            new Lack(
                "%s says: %s.".formatted(host.id(), host.obstacle()), /* needsOperator= */ true));
      }
      found =
          Optional.of(
              new Lack(
                  "Some shards have no host that is ready yet. See ./tenure status.",
                  /* needsOperator= */ false));
    }
    return found;
  }
}
