package io.tenure.bench.scenario;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Gatherers;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls that set a run up or look at what it left. They block, and retry patiently. */
public final class Errands implements AutoCloseable {
  private static final int AT_ONCE = 64;
  private static final int ATTEMPTS = 60;
  private static final Duration PAUSE = Duration.ofMillis(500);

  /** Who runs an object, if anyone does. */
  public record Lease(String owner, long epoch) {}

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Does an errand for each item, many at once. */
  public static <T, R> List<R> forEach(List<T> items, Function<T, R> errand) {
    return items.stream().gather(Gatherers.mapConcurrent(AT_ONCE, errand)).toList();
  }

  /** {@code call} is like {@code counter/name/add}. A new object's home is that of the edge. */
  public JsonNode write(URI edge, String call, String arguments) {
    return JsonMapper.shared()
        .readTree(
            send(
                HttpRequest.newBuilder(edge.resolve("/v1/objects/" + call))
                    .header("Idempotency-Key", UUID.randomUUID().toString())
                    .POST(HttpRequest.BodyPublishers.ofString(arguments))));
  }

  public JsonNode read(URI edge, String call) {
    return JsonMapper.shared().readTree(text(edge.resolve("/v1/objects/" + call)));
  }

  public Lease lease(URI edge, String object) {
    JsonNode json = JsonMapper.shared().readTree(text(edge.resolve("/v1/admin/objects/" + object)));
    return new Lease(json.path("owner").asString(""), json.path("epoch").asLong(0));
  }

  public String text(URI url) {
    return send(HttpRequest.newBuilder(url));
  }

  private String send(HttpRequest.Builder builder) {
    HttpRequest request = builder.timeout(Duration.ofSeconds(15)).build();
    String trouble = "";
    try {
      for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
        try {
          HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
          if (response.statusCode() == 200) {
            return response.body();
          }
          trouble = response.body();
          if (!response.headers().firstValue("Retry-After").isPresent()) {
            break;
          }
        } catch (IOException e) {
          trouble = e.toString();
        }
        Thread.sleep(PAUSE);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new IllegalStateException(request.uri() + ": " + trouble);
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
