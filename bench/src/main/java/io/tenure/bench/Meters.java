package io.tenure.bench;

import io.tenure.bench.drive.Credentials;
import io.tenure.bench.report.Figure;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How far the nodes' own counters have moved. One that this version lacks is left out. */
final class Meters {
  private static final Map<String, Figure> FIGURES =
      Map.of(
          "tenure_host_tenancies_lost_total", Figure.TENANCIES_LOST,
          "tenure_store_terms", Figure.TERMS_BEGUN,
          "tenure_host_evictions_total", Figure.EVICTIONS);

  private final List<Cluster.Node> nodes;
  private final Map<Figure, Long> before;

  Meters(List<Cluster.Node> nodes) throws InterruptedException {
    this.nodes = nodes;
    this.before = read();
  }

  Map<Figure, Long> changes() throws InterruptedException {
    Map<Figure, Long> changes = read();
    changes.keySet().retainAll(before.keySet());
    changes.replaceAll((figure, now) -> now - before.get(figure));
    return changes;
  }

  /** Empty unless every node answers: a part of the total would flatter. */
  private Map<Figure, Long> read() throws InterruptedException {
    Map<Figure, Long> totals = new TreeMap<>();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (Cluster.Node node : nodes) {
        HttpRequest request =
            Credentials.current()
                .authorize(HttpRequest.newBuilder(node.url().resolve("/metrics")), "/metrics")
                .timeout(Duration.ofSeconds(10))
                .build();
        HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
          return new TreeMap<>();
        }
        response.body().lines().forEach(line -> add(line, totals));
      }
    } catch (IOException e) {
      totals.clear();
    }
    return totals;
  }

  private static void add(String line, Map<Figure, Long> totals) {
    Figure figure = FIGURES.get(line.split("[{ ]", 2)[0]);
    if (figure != null) {
      double value = Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1));
      totals.merge(figure, Math.round(value), Long::sum);
    }
  }
}
