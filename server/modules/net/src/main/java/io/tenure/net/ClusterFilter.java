package io.tenure.net;

import io.tenure.wire.Hello;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Which peers a node hears, by the cluster that they name. A peer that names none is always heard,
 * since it has nothing yet that it could pass on.
 *
 * <p>A node that has a cluster hears only that one. A node that has none hears a cluster only from
 * its seeds, which are the processes that answer when it dials their addresses. Anybody else may be
 * left over from a lost cluster, and have the id of a node of this one. Such a caller is turned
 * away before its id counts for anything, but is noted, and its cluster may then be invited.
 *
 * <p>Only the links' thread may judge peers. Any thread may call the public methods.
 */
public final class ClusterFilter {
  private static final int MOST_CALLERS = 256;

  private final Set<String> seedAddresses = ConcurrentHashMap.newKeySet();
  private final Set<Long> seedProcesses = new HashSet<>();
  private final Map<List<String>, Hello> callers = new ConcurrentHashMap<>();
  private volatile String own = "";
  private volatile String invited = "";
  private volatile String expected = "";

  /** The nodes, other than seeds, that named a cluster while this node had none. */
  public Collection<Hello> callers() {
    return List.copyOf(callers.values());
  }

  /** Until this node has a cluster, it hears all nodes of this one. */
  public void invite(String cluster) {
    invited = cluster;
  }

  /** A node that has lost its map, but not its replicas, hears no other cluster than theirs. */
  public void expect(String cluster) {
    expected = cluster;
  }

  void belongTo(String cluster) {
    own = cluster;
  }

  /** Empty until the node has a map. */
  String own() {
    return own;
  }

  void addSeed(String address) {
    seedAddresses.add(address);
  }

  /**
   * @param dialledAddress empty unless this node opened the connection, and did so directly
   */
  void note(Hello hello, String dialledAddress) {
    if (!own.isEmpty()) {
      return;
    }
    if (seedAddresses.contains(dialledAddress)) {
      seedProcesses.add(hello.getProcess());
      // Later dials go to the address that it gives itself.
      seedAddresses.add(hello.getNode().getAddress());
    } else if (!hello.getCluster().isEmpty()
        && !isUnexpected(hello.getCluster())
        && !seedProcesses.contains(hello.getProcess())
        && callers.size() < MOST_CALLERS) {
      callers.put(List.of(hello.getCluster(), hello.getNode().getId()), hello);
    }
  }

  boolean isForeign(String cluster, long process) {
    String ours = own;
    if (cluster.isEmpty() || cluster.equals(ours)) {
      return false;
    }
    return !ours.isEmpty()
        || isUnexpected(cluster)
        || !(cluster.equals(invited) || seedProcesses.contains(process));
  }

  boolean isUnexpected(String cluster) {
    return !expected.isEmpty() && !expected.equals(cluster);
  }
}
