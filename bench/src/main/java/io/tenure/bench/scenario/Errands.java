package io.tenure.bench.scenario;

import io.tenure.bench.drive.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls that set a run up or look at what it left. They block, and retry patiently. */
public final class Errands implements AutoCloseable {
  private static final int AT_ONCE = 64;
  private static final int ATTEMPTS = 60;
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** Who runs an object, if anyone does. */
  public record Lease(String owner, long epoch) {}

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final Supplier<String> keys;

  public Errands() {
    this(() -> UUID.randomUUID().toString());
  }

  public Errands(Supplier<String> keys) {
    this.keys = keys;
  }

  /** A UUID of version 7. */
  public static String timedKey(InstantSource wallClock, RandomGenerator random) {
    long high = (wallClock.millis() << 16) | 0x7000 | random.nextInt(0x1000);
    return new UUID(high, (random.nextLong() >>> 2) | Long.MIN_VALUE).toString();
  }

  /** Does an errand for each item, many at once. */
  public static <T, R> List<R> forEach(List<T> items, Function<T, R> errand) {
    return items.stream().gather(Gatherers.mapConcurrent(AT_ONCE, errand)).toList();
  }

  /**
   * {@code call} is like {@code counter/name/add}. Retries go round the edges, which are those of
   * the region that is to be a new object's home.
   */
  public JsonNode write(List<URI> edges, String call, String arguments) {
    return send(
        edges,
        "/v1/objects/" + call,
        HttpRequest.newBuilder()
            .header("Idempotency-Key", keys.get())
            .POST(HttpRequest.BodyPublishers.ofString(arguments)));
  }

  public JsonNode read(List<URI> edges, String call) {
    return send(edges, "/v1/objects/" + call, HttpRequest.newBuilder());
  }

  public Lease lease(List<URI> edges, String object) {
    JsonNode json = send(edges, "/v1/admin/objects/" + object, HttpRequest.newBuilder());
    return new Lease(json.path("owner").asString(""), json.path("epoch").asLong(0));
  }

  private JsonNode send(List<URI> edges, String path, HttpRequest.Builder request) {
    Credentials.current().authorize(request, path);
    String trouble = "";
    try {
      for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
        request.uri(edges.get(attempt % edges.size()).resolve(path)).timeout(TIMEOUT);
        try {
          var response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
          if (response.statusCode() == 200) {
            return JsonMapper.shared().readTree(response.body());
          }
          trouble = response.body();
          if (response.headers().firstValue("Retry-After").isEmpty()) {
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
    throw new IllegalStateException(path + ": " + trouble);
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
