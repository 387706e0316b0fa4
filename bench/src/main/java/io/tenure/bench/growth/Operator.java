package io.tenure.bench.growth;

import io.tenure.bench.drive.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Asks a cluster what an operator would. Each answer is empty if the cluster gave none. */
final class Operator implements AutoCloseable {
  /** An edge answers a request for a move within a minute, even if that is still under way. */
  private static final Duration TIMEOUT = Duration.ofSeconds(70);

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final URI edge;

  Operator(URI edge) {
    this.edge = edge;
  }

  Optional<Spread> spread() {
    return send("GET", "/v1/admin/status").map(Spread::new);
  }

  /** It has the object's {@code home} and {@code shard}. */
  Optional<JsonNode> placeOf(String object) {
    return send("GET", "/v1/admin/objects/" + object);
  }

  boolean drain(String node) {
    return send("POST", "/v1/admin/nodes/%s/drain".formatted(node)).isPresent();
  }

  /** Returns once the object lives in the region, or else false if the move was refused. */
  boolean move(String object, String region) {
    String path = "/v1/admin/objects/%s/move".formatted(object);
    int status;
    do {
      status =
          exchange("POST", path, "{\"home\":\"%s\"}".formatted(region))
              .map(HttpResponse::statusCode)
              .orElse(0);
    } while (status == 504);
    return status == 200;
  }

  private Optional<JsonNode> send(String method, String path) {
    return exchange(method, path, "")
        .filter(response -> response.statusCode() == 200)
        .map(response -> JsonMapper.shared().readTree(response.body()));
  }

  private Optional<HttpResponse<String>> exchange(String method, String path, String body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(edge.resolve(path))
            .timeout(TIMEOUT)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    Credentials.current().authorize(request, path);
    try {
      return Optional.of(http.send(request.build(), HttpResponse.BodyHandlers.ofString()));
    } catch (IOException _) {
      return Optional.empty();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
