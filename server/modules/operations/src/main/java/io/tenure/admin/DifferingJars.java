package io.tenure.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.tenure.admin.Status.Node;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Notices hosts that serve different versions of the application. */
final class DifferingJars {
  private static final int MOST_VERSIONS = 5;

  private DifferingJars() {}

  /** A line for each version that living hosts run. */
  static Optional<String> whoRunsWhat(List<Node> nodes) {
    return hostsByVersion(nodes).entrySet().stream()
        .limit(MOST_VERSIONS)
        .map(it -> "Code on %s: %s.".formatted(Words.some(it.getValue()), it.getKey()))
        .reduce((above, below) -> above + "\n" + below);
  }

  private static Map<String, List<String>> hostsByVersion(List<Node> nodes) {
    return nodes.stream()
        .filter(node -> node.alive() && node.application() != null)
        .collect(groupingBy(Node::application, TreeMap::new, mapping(Node::id, toList())));
  }

  static Optional<String> among(List<Node> nodes) {
    Map<String, List<String>> hostsByDigest = hostsByVersion(nodes);
    if (hostsByDigest.size() < 2) {
      return Optional.empty();
    }
    String versions =
        hostsByDigest.entrySet().stream()
            .limit(MOST_VERSIONS)
            .map(version -> version.getKey() + " on " + Words.some(version.getValue()))
            .collect(joining("; "));
    return Optional.of(
        "The hosts' jars differ: %s. One version may refuse what another has stored, so give all hosts the same jars."
            .formatted(versions));
  }
}
