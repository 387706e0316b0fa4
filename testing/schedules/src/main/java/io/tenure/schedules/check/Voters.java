package io.tenure.schedules.check;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Position;
import io.tenure.schedules.jvm.Clock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Who votes in a group, by the logs and not by the cluster map. While a change is in some log and
 * could still commit, the voters on both sides of it count.
 */
final class Voters {
  private final List<Entry> pending = new ArrayList<>();
  private Entry committed;
  private Position lastCommitted = Position.EMPTY;
  private Set<Set<ReplicaId>> sets = Set.of();
  private long changedNanos;

  void appended(Entry entry) {
    if (entry.namesVoters()) {
      pending.add(entry);
      update();
    }
  }

  /** Call this for each entry, as it is first known to be committed. */
  void committed(Entry entry) {
    lastCommitted = new Position(entry.term(), entry.index());
    if (entry.namesVoters()) {
      committed = entry;
    }
    if (!pending.isEmpty()) {
      update();
    }
  }

  /** The newest voters that are committed. None before the group's first commit. */
  List<ReplicaId> newest() {
    return committed == null ? List.of() : committed.voters().current();
  }

  Set<ReplicaId> all() {
    Set<ReplicaId> all = new HashSet<>();
    sets.forEach(all::addAll);
    return all;
  }

  boolean includeNode(String node) {
    return all().stream().anyMatch(peer -> peer.node().equals(node));
  }

  boolean areChanging() {
    return sets.size() > 1;
  }

  long changedNanos() {
    return changedNanos;
  }

  /** Whether every quorum has one of these in it. */
  boolean areInEveryQuorum(Collection<ReplicaId> peers) {
    return sets.stream()
        .allMatch(set -> 2 * set.stream().filter(it -> !peers.contains(it)).count() <= set.size());
  }

  boolean isQuorum(Collection<ReplicaId> peers) {
    return committed != null
        && sets.stream()
            .allMatch(set -> 2 * set.stream().filter(peers::contains).count() > set.size());
  }

  private void update() {
    pending.removeIf(this::isDecided);
    Set<Set<ReplicaId>> now = new HashSet<>();
    pending.forEach(entry -> addSets(entry, now));
    if (committed != null) {
      addSets(committed, now);
    }
    if (!now.equals(sets)) {
      sets = now;
      changedNanos = Clock.nowNanos();
    }
  }

  private boolean isDecided(Entry entry) {
    return entry.term() < lastCommitted.term() || entry.index() <= lastCommitted.index();
  }

  private static void addSets(Entry entry, Set<Set<ReplicaId>> sets) {
    sets.add(Set.copyOf(entry.voters().current()));
    if (entry.voters().areChanging()) {
      sets.add(Set.copyOf(entry.voters().old()));
    }
  }

  @Override
  public String toString() {
    return sets.stream()
        .map(set -> set.stream().map(ReplicaId::toString).sorted().toList().toString())
        .sorted()
        .reduce((first, second) -> first + " and " + second)
        .orElse("[]");
  }
}
