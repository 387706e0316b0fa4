package io.tenure.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.tenure.admin.ClusterControls;
import io.tenure.admin.ErasureAnswer;
import io.tenure.admin.ErasureNames;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.wire.EraseRequest;
import io.tenure.wire.Erased;
import io.tenure.wire.Formats;
import io.tenure.wire.Hashes;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code /v1/admin/erasures}, and {@code GET /v1/admin/erasures/{round}}. */
record EraseRoute(ClusterControls cluster, HttpConnection client) {
  private static final String PATH = "/v1/admin/erasures";
  private static final Pattern PATHS = Pattern.compile(PATH + "(/[0-9]{1,18})?");

  static boolean has(String path) {
    return PATHS.matcher(path).matches();
  }

  static boolean erases(String path) {
    return path.equals(PATH);
  }

  CompletableFuture<EncodedResponse> status(String path) throws Refusal {
    requireUpgradedCluster();
    if (erases(path)) {
      return completedFuture(Responses.json(Map.of("canErase", true)));
    }
    return cluster
        .erasure(Long.parseLong(path.substring(PATH.length() + 1)))
        .thenApply(
            status ->
                status
                    .map(Responses::json)
                    .orElseGet(() -> late("no coordinator answered in time")));
  }

  /** A host of format 5 erases at every repeat, and such a store does not report all its files. */
  private void requireUpgradedCluster() throws Refusal {
    int format =
        cluster
            .format()
            .orElseThrow(() -> new Refusal(Code.UNAVAILABLE, "this node has no cluster yet"));
    if (format < Formats.SIXTH) {
      throw new Refusal(
          Code.REJECTED,
          "objects cannot be erased until the upgrade is over. Upgrade or remove every node that runs an earlier release");
    }
  }

  /**
   * No purge is ordered unless every object has answered, since it would take a living one's
   * history.
   */
  CompletableFuture<EncodedResponse> erase(Lane edge, ByteString bytes) throws Refusal {
    JsonNode body = parse(bytes);
    Set<String> objects = objectsIn(body);
    EraseRequest request = requestIn(body);
    requireUpgradedCluster();
    Map<String, CompletableFuture<Result>> results = new LinkedHashMap<>();
    for (String object : objects) {
      var result = new CompletableFuture<Result>();
      results.put(object, result);
      edge.call(client.share, Invocation.erase(object, request), result::complete);
    }
    return CompletableFuture.allOf(results.values().toArray(CompletableFuture[]::new))
        .thenCompose(
            _ ->
                results.values().stream()
                    .map(CompletableFuture::join)
                    .filter(it -> it.code() != Code.OK)
                    .findFirst()
                    .map(
                        it ->
                            completedFuture(
                                Responses.of(new Result(it.code(), it.value(), "", 0, true))))
                    .orElseGet(() -> purge(results)));
  }

  private CompletableFuture<EncodedResponse> purge(Map<String, CompletableFuture<Result>> results) {
    Map<String, Erased> said = new LinkedHashMap<>();
    Map<String, Long> erasures = new LinkedHashMap<>();
    results.forEach(
        (object, result) -> {
          JsonNode json = JsonMapper.shared().readTree(result.join().value().toStringUtf8());
          var erased =
              new Erased(
                  Erased.Stage.valueOf(json.path("stage").asString()),
                  json.path("erasures").asLong(),
                  json.path("empty").asBoolean());
          said.put(object, erased);
          if (erased.stage() != Erased.Stage.POSTPONED) {
            erasures.put(object, erased.erasures());
          }
        });
    return (erasures.isEmpty() ? completedFuture(OptionalLong.of(0)) : cluster.purge(erasures))
        .thenApply(
            round ->
                round.isPresent()
                    ? Responses.json(ErasureAnswer.of(round.getAsLong(), said))
                    : late(
                        "the objects are deleted, but no coordinator could order their purge yet; ask again"));
  }

  private static JsonNode parse(ByteString body) throws Refusal {
    try {
      return JsonMapper.shared().readTree(body.toByteArray());
    } catch (JacksonException _) {
      throw Refusal.badRequest("the body is not JSON");
    }
  }

  /** A request without an id gets one here, since the edge may repeat a call. */
  private static EraseRequest requestIn(JsonNode body) throws Refusal {
    JsonNode id = body.path("id");
    JsonNode waits = body.path("waitForWork");
    if (!id.isMissingNode() && id.stringValueOpt().orElse("").isEmpty()) {
      throw Refusal.badRequest("'id' must be a string that is not empty");
    } else if (!waits.isMissingNode() && !waits.isBoolean()) {
      throw Refusal.badRequest("'waitForWork' must be true or false");
    }
    return EraseRequest.newBuilder()
        .setCommand(
            id.isMissingNode() ? ThreadLocalRandom.current().nextLong() : Hashes.of(id.asString()))
        .setWaitsForWork(waits.asBoolean(false))
        .build();
  }

  private static Set<String> objectsIn(JsonNode body) throws Refusal {
    JsonNode listed = body.path("objects");
    if (!listed.isArray() || listed.isEmpty() || listed.size() > ErasureNames.MOST_PER_REQUEST) {
      throw Refusal.badRequest(
          "'objects' must list 1 to %d objects".formatted(ErasureNames.MOST_PER_REQUEST));
    }
    Set<String> objects = new LinkedHashSet<>();
    for (JsonNode each : listed) {
      String object = each.stringValueOpt().orElse("");
      Optional<String> objection = ErasureNames.objectionTo(object);
      if (objection.isPresent()) {
        throw Refusal.badRequest(objection.get());
      }
      objects.add(object);
    }
    return objects;
  }

  private static EncodedResponse late(String why) {
    return Responses.of(
        new Result(Code.TIMEOUT, ByteString.copyFromUtf8(why), "", 0, /* mayHaveApplied= */ true));
  }
}
