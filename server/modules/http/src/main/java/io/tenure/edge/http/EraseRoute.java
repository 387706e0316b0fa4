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
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code /v1/admin/erasures}, and {@code GET /v1/admin/erasures/{round}}. */
record EraseRoute(ClusterControls cluster, HttpConnection client, Executor loop) {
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
    EraseRequest.Builder asked = requestIn(body);
    requireUpgradedCluster();
    EraseRequest request = asked.setCluster(Hashes.of(cluster.id())).build();
    return ask(edge, objects, _ -> request, said -> purge(edge, said, request));
  }

  /** Goes on only once every object has answered. */
  private CompletableFuture<EncodedResponse> ask(
      Lane edge,
      Collection<String> objects,
      Function<String, EraseRequest> requests,
      Function<Map<String, Erased>, CompletableFuture<EncodedResponse>> next) {
    Map<String, CompletableFuture<Result>> results = new LinkedHashMap<>();
    for (String object : objects) {
      var result = new CompletableFuture<Result>();
      results.put(object, result);
      edge.call(client.share, Invocation.erase(object, requests.apply(object)), result::complete);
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
                    .orElseGet(() -> next.apply(read(results))));
  }

  private static Map<String, Erased> read(Map<String, CompletableFuture<Result>> results) {
    Map<String, Erased> said = new LinkedHashMap<>();
    results.forEach(
        (object, result) -> {
          JsonNode json = JsonMapper.shared().readTree(result.join().value().toStringUtf8());
          said.put(
              object,
              new Erased(
                  Erased.Stage.valueOf(json.path("stage").asString()),
                  json.path("erasures").asLong(),
                  json.path("empty").asBoolean(),
                  json.path("needsPurge").asBoolean()));
        });
    return said;
  }

  /**
   * A second purge for one erasure would take the history of a later life that has moved. So the
   * objects are told of their final one, and a repeat's round leaves them out.
   */
  private CompletableFuture<EncodedResponse> purge(
      Lane edge, Map<String, Erased> said, EraseRequest request) {
    if (said.values().stream().allMatch(it -> it.stage() == Erased.Stage.POSTPONED)) {
      return completedFuture(Responses.json(ErasureAnswer.of(0, said)));
    }
    Map<String, Long> erasures = new LinkedHashMap<>();
    said.forEach(
        (object, erased) -> {
          if (erased.needsPurge()) {
            erasures.put(object, erased.erasures());
          }
        });
    return cluster
        .purge(idOfPurge(request, said), erasures)
        .thenComposeAsync(
            round ->
                round.isPresent()
                    ? ask(
                        edge,
                        erasures.keySet().stream().filter(it -> said.get(it).isFinal()).toList(),
                        it -> request.toBuilder().setPurgedCount(erasures.get(it)).build(),
                        _ ->
                            completedFuture(
                                Responses.json(ErasureAnswer.of(round.getAsLong(), said))))
                    : completedFuture(
                        late(
                            "the objects are deleted, but no coordinator could order their purge yet; ask again")),
            loop);
  }

  /**
   * An edge may die between ordering a final purge and telling the objects. Its repeat has the same
   * id, which the coordinators remember for a while. Any other purge has to be made each time.
   */
  static long idOfPurge(EraseRequest request, Map<String, Erased> said) {
    Map<String, Erased> purged = new TreeMap<>(said);
    purged.values().removeIf(it -> !it.needsPurge());
    if (purged.isEmpty() || !purged.values().stream().allMatch(Erased::isFinal)) {
      return ThreadLocalRandom.current().nextLong();
    }
    long id = Hashes.mix(request.getCommand()) + request.getCluster();
    for (Map.Entry<String, Erased> each : purged.entrySet()) {
      id = Hashes.mix(Hashes.mix(id + Hashes.of(each.getKey())) + each.getValue().erasures());
    }
    return id;
  }

  private static JsonNode parse(ByteString body) throws Refusal {
    try {
      return JsonMapper.shared().readTree(body.toByteArray());
    } catch (JacksonException _) {
      throw Refusal.badRequest("the body is not JSON");
    }
  }

  /** A request without an id gets one here, since the edge may repeat a call. */
  private static EraseRequest.Builder requestIn(JsonNode body) throws Refusal {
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
        .setWaitsForWork(waits.asBoolean(false));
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
