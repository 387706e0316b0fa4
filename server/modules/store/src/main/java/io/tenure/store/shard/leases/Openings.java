package io.tenure.store.shard.leases;

import io.tenure.wire.TenancyRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Remembers which question opened each tenancy that has yet to send a batch. A host whose answer
 * was lost, as when the lead moves, asks again and gets the same tenancy. A second one would find
 * its shares with the first, which nobody serves, until that had run out.
 *
 * <p>This is only in memory. Forgetting costs that wait, and nothing else.
 */
public final class Openings {
  private record Asked(String host, long question) {}

  private final Tenancies tenancies;
  private final Map<Asked, Long> opened = new HashMap<>();

  public Openings(Tenancies tenancies) {
    this.tenancies = tenancies;
  }

  public void note(String host, long question, long tenancy) {
    opened.values().removeIf(id -> unused(id).isEmpty());
    opened.putIfAbsent(new Asked(host, question), tenancy);
  }

  public Optional<TenancyRecord> find(String host, long question) {
    return Optional.ofNullable(opened.get(new Asked(host, question))).flatMap(this::unused);
  }

  private Optional<TenancyRecord> unused(long id) {
    return Optional.ofNullable(tenancies.find(id)).filter(it -> it.getLastBatch() == 0);
  }
}
