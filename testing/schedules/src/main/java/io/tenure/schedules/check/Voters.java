package io.tenure.schedules.check;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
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
  private final List<LogEntry> pending = new ArrayList<>();
  private LogEntry committed;
  private LogId lastCommitted = new LogId(0, 0);
  private Set<Set<PeerId>> sets = Set.of();
  private long changedNanos;

  void appended(LogEntry entry) {
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
      pending.add(entry);
      update();
    }
  }

  /** Call this for each entry, as it is first known to be committed. */
  void committed(LogEntry entry) {
    lastCommitted = entry.getId().copy();
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
      committed = entry;
    }
    if (!pending.isEmpty()) {
      update();
    }
  }

  /** The newest voters that are committed. None before the group's first commit. */
  List<PeerId> newest() {
    return committed == null ? List.of() : committed.getPeers();
  }

  Set<PeerId> all() {
    Set<PeerId> all = new HashSet<>();
    sets.forEach(all::addAll);
    return all;
  }

  boolean includeNode(String node) {
    return all().stream().anyMatch(peer -> peer.getIp().equals(node));
  }

  boolean areChanging() {
    return sets.size() > 1;
  }

  long changedNanos() {
    return changedNanos;
  }

  /** Whether every quorum has one of these in it. */
  boolean areInEveryQuorum(Collection<PeerId> peers) {
    return sets.stream()
        .allMatch(set -> 2 * set.stream().filter(it -> !peers.contains(it)).count() <= set.size());
  }

  boolean isQuorum(Collection<PeerId> peers) {
    return committed != null
        && sets.stream()
            .allMatch(set -> 2 * set.stream().filter(peers::contains).count() > set.size());
  }

  private void update() {
    pending.removeIf(this::isDecided);
    Set<Set<PeerId>> now = new HashSet<>();
    pending.forEach(entry -> addSets(entry, now));
    if (committed != null) {
      addSets(committed, now);
    }
    if (!now.equals(sets)) {
      sets = now;
      changedNanos = Clock.nowNanos();
    }
  }

  /** A leader's entry has the index 0 for a moment, until its log gives it one. */
  private boolean isDecided(LogEntry entry) {
    long index = entry.getId().getIndex();
    return entry.getId().getTerm() < lastCommitted.getTerm()
        || (index != 0 && index <= lastCommitted.getIndex());
  }

  private static void addSets(LogEntry entry, Set<Set<PeerId>> sets) {
    sets.add(Set.copyOf(entry.getPeers()));
    if (entry.getOldPeers() != null && !entry.getOldPeers().isEmpty()) {
      sets.add(Set.copyOf(entry.getOldPeers()));
    }
  }

  @Override
  public String toString() {
    return sets.stream()
        .map(set -> set.stream().map(Replica::nameOf).sorted().toList().toString())
        .sorted()
        .reduce((first, second) -> first + " and " + second)
        .orElse("[]");
  }
}
