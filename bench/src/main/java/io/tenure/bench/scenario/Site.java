package io.tenure.bench.scenario;

import io.tenure.bench.workload.Geography;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A cluster: its edges by region, and, if it has a cluster.json, each node's process, URL and data
 * folder.
 */
public record Site(
    Geography geography,
    List<List<URI>> edges,
    Map<String, Long> pids,
    Map<String, URI> urls,
    Map<String, Path> folders) {
  public Site {
    if (edges.stream().anyMatch(List::isEmpty)) {
      throw new IllegalArgumentException("this workload needs an edge in every region");
    }
  }

  public int regions() {
    return edges.size();
  }

  /** The nodes on this machine that are edges. */
  public List<String> edgeNodes() {
    return urls.keySet().stream()
        .filter(node -> pids.get(node) != 0)
        .filter(node -> edges.stream().anyMatch(region -> region.contains(urls.get(node))))
        .toList();
  }

  public String nodeAt(URI url) {
    return urls.keySet().stream().filter(node -> urls.get(node).equals(url)).findAny().orElse("");
  }

  public void kill(String node) {
    long pid = pids.getOrDefault(node, 0L);
    if (pid == 0 || !ProcessHandle.of(pid).map(ProcessHandle::destroyForcibly).orElse(false)) {
      throw new IllegalStateException("cannot kill '%s': is it on this machine?".formatted(node));
    }
  }

  /** The edges of a region take turns. */
  public URI edge(int region, int turn) {
    return edges.get(region).get(turn % edges.get(region).size());
  }
}
