package io.tenure.dev;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Describes the running cluster: as {@code cluster.json} for programs, and as text for people. */
record Announcement(DevFolder folder, List<NodeProcess> processes, RoundTrips roundTrips) {

  String json() throws IOException {
    ObjectNode cluster = JsonMapper.shared().createObjectNode();
    ArrayNode nodes = cluster.putArray("nodes");
    for (NodeProcess each : processes) {
      DevNode node = each.node();
      ObjectNode entry = nodes.addObject().put("id", node.id()).put("region", node.region());
      node.roles().forEach(entry.putArray("roles")::add);
      if (DevSites.isSite(node.region())) {
        entry
            .putObject("site")
            .put("nearest", DevSites.regionBeside(node.region(), roundTrips.regions()))
            .put("rtt", roundTrips.millisOf(node.region()));
      }
      entry.put("pid", each.process().pid());
      entry.put("url", node.url());
      entry.put("data", folder.dataOf(node).toString());
      entry.put("log", each.log().toString());
      each.command().forEach(entry.putArray("command")::add);
    }
    roundTrips.millisByPair().forEach(cluster.putObject("rtt")::put);
    if (isSecure()) {
      DevCredentials credentials = folder.credentials();
      cluster
          .putObject("security")
          .put("ca", credentials.authorityFile().toString())
          .put("token", credentials.clientToken())
          .put("adminToken", credentials.adminToken());
    }
    return cluster.toPrettyString();
  }

  private boolean isSecure() {
    return processes.getFirst().node().isSecure();
  }

  private String securityAdvice() throws IOException {
    return isSecure()
        ? """

        Security is on, so curl also needs: --cacert %s -H 'Authorization: Bearer %s'
        """
            .formatted(folder.credentials().authorityFile(), folder.credentials().clientToken())
        : "";
  }

  String text(Duration startUp, String advice) throws IOException {
    var table = new StringBuilder();
    for (NodeProcess each : processes) {
      DevNode node = each.node();
      table.append(
          "  %-11s %s  pid %-7d %s\n"
              .formatted(
                  node.id(), node.url(), each.process().pid(), String.join(", ", node.roles())));
    }
    if (roundTrips.any()) {
      table.append("  Round trips in ms: ").append(roundTrips.asNodeOption()).append('\n');
    }
    return String.format(
        Locale.ROOT,
        """
        Tenure is ready, after %.1f s.

        %s
        %s
        State, logs and cluster.json are in %s. Ctrl-C stops the cluster.\
        """,
        startUp.toMillis() / 1000.0,
        table,
        advice + securityAdvice(),
        folder.path());
  }
}
