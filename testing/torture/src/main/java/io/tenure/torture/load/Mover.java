package io.tenure.torture.load;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Json;
import io.tenure.testkit.Reply;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Promise;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;

/**
 * An operator who keeps moving one object from region to region. It gives a request up after a few
 * seconds, so the next one often meets a move that is under way. The usual checks judge the object.
 */
record Mover(Caller caller, Name object, List<Edge> edges, SplittableRandom random) {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  /** So few could all have met a fault. */
  private static final int ENOUGH_REQUESTS = 10;

  void run(Crew crew) {
    List<String> regions = List.of();
    int requests = 0;
    int successes = 0;
    while (crew.rest(random.nextInt(1500))) {
      try {
        if (regions.isEmpty()) {
          regions = regions();
        } else {
          requests++;
          successes += moveTo(regions.get(random.nextInt(regions.size()))).isOk() ? 1 : 0;
        }
      } catch (UncheckedIOException _) {
        // The edge is down or slow.
      }
    }
    if (requests >= ENOUGH_REQUESTS) {
      String finding = "%d of %d moves of %s succeeded".formatted(successes, requests, object);
      caller.recorder().observe(Promise.CONTRACT, successes > 0, finding);
    }
  }

  private Reply moveTo(String region) {
    Call move = Call.of("POST", "/v1/admin/objects/" + object + "/move");
    return anyEdge().send(move.withBody(Json.object().put("home", region).toString()), TIMEOUT);
  }

  private List<String> regions() {
    Reply shards = anyEdge().send(Call.of("GET", "/v1/admin/shards"), TIMEOUT);
    return shards.isOk()
        ? shards.json().valueStream().filter(Mover::isShard).map(Mover::homeOf).distinct().toList()
        : List.of();
  }

  private static boolean isShard(JsonNode group) {
    return group.path("kind").asString().equals("shard");
  }

  private static String homeOf(JsonNode shard) {
    return shard.path("home").asString();
  }

  private Client anyEdge() {
    return new Client(edges.get(random.nextInt(edges.size())).url());
  }
}
