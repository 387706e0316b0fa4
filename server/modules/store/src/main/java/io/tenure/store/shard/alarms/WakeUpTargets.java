package io.tenure.store.shard.alarms;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Picks the host that is to wake an object. Those with a tenancy come first, since they are known
 * to be alive. Hosts that decline to claim objects come last.
 */
final class WakeUpTargets {
  /** How long a host is passed over once it has failed to wake an object. */
  private static final long SUSPICION_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long DECLINE_NANOS = Duration.ofSeconds(5).toNanos();

  /** Each dead host costs a timeout, so after these a host that has declined is the better bet. */
  private static final int MOST_SILENT_STANDBYS = 2;

  /** The host may decline only while there is another to fall back on. */
  record Target(String host, boolean mayDecline) {}

  private final HostChooser hosts;
  private final Map<String, Long> suspectedNanos = new HashMap<>();
  private final Map<String, Long> declinedNanos = new HashMap<>();

  WakeUpTargets(HostChooser hosts) {
    this.hosts = hosts;
  }

  void suspect(String host, long nowNanos) {
    if (!host.isEmpty()) {
      suspectedNanos.put(host, nowNanos);
    }
  }

  void declined(String host, long nowNanos) {
    declinedNanos.put(host, nowNanos);
  }

  void forgetOld(long nowNanos) {
    suspectedNanos.values().removeIf(sinceNanos -> nowNanos - sinceNanos > SUSPICION_NANOS);
    declinedNanos.values().removeIf(sinceNanos -> nowNanos - sinceNanos > DECLINE_NANOS);
  }

  /** Empty if every host is suspected. They then all get another chance. */
  Optional<Target> choose(String object, Set<String> tenants) {
    Predicate<String> isTenant = tenants::contains;
    Predicate<String> isWilling = host -> !declinedNanos.containsKey(host);
    Predicate<String> isTrusted = host -> !suspectedNanos.containsKey(host);
    Optional<Target> target =
        first(object, isTenant.and(isWilling))
            .or(() -> first(object, isWilling.and(isTrusted)).filter(_ -> fewAreSilent(tenants)))
            .map(host -> new Target(host, true))
            .or(
                () ->
                    Stream.of(isTenant.and(isTrusted), isTrusted, isTenant)
                        .flatMap(isUsable -> first(object, isUsable).stream())
                        .findFirst()
                        .map(host -> new Target(host, false)));
    if (target.isEmpty()) {
      suspectedNanos.clear();
    }
    return target;
  }

  private Optional<String> first(String object, Predicate<String> isUsable) {
    return hosts.choose(object, isUsable);
  }

  private boolean fewAreSilent(Set<String> tenants) {
    return suspectedNanos.keySet().stream().filter(host -> !tenants.contains(host)).count()
        < MOST_SILENT_STANDBYS;
  }
}
