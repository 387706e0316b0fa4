package io.tenure.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.tenure.admin.ClusterControls;
import io.tenure.admin.ErasureNames;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code POST /v1/admin/erasures}, and {@code GET /v1/admin/erasures/{round}}. */
record EraseRoute(ClusterControls cluster, HttpConnection client) {
  private static final String PATH = "/v1/admin/erasures";
  private static final Pattern PATHS = Pattern.compile(PATH + "(/[0-9]{1,18})?");

  static boolean has(String path) {
    return PATHS.matcher(path).matches();
  }

  static boolean erases(String path) {
    return path.equals(PATH);
  }

  CompletableFuture<EncodedResponse> status(String path) {
    return cluster
        .erasure(Long.parseLong(path.substring(PATH.length() + 1)))
        .thenApply(
            status ->
                status
                    .map(Responses::json)
                    .orElseGet(() -> late("no coordinator answered in time")));
  }

  /**
   * No purge is ordered unless every object has been erased, since it would take a living one's
   * history.
   */
  CompletableFuture<EncodedResponse> erase(Lane edge, ByteString body) throws Refusal {
    Map<String, CompletableFuture<Result>> results = new LinkedHashMap<>();
    for (String object : objectsIn(body)) {
      var result = new CompletableFuture<Result>();
      results.put(object, result);
      edge.call(client.share, Invocation.erase(object), result::complete);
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
    List<String> unfinished = new ArrayList<>();
    List<String> empty = new ArrayList<>();
    Map<String, Long> erasures = new LinkedHashMap<>();
    results.forEach(
        (object, result) -> {
          JsonNode said = JsonMapper.shared().readTree(result.join().value().toStringUtf8());
          erasures.put(object, said.path("erasures").asLong());
          if (said.path("empty").asBoolean()) {
            empty.add(object);
          }
          if (said.path("unfinished").asBoolean()) {
            unfinished.add(object);
          }
        });
    return cluster
        .purge(erasures)
        .thenApply(
            round ->
                round.isPresent()
                    ? Responses.json(
                        Map.of(
                            "round", round.getAsLong(), "empty", empty, "unfinished", unfinished))
                    : late(
                        "the objects are deleted, but no coordinator could order their purge yet; ask again"));
  }

  private static Set<String> objectsIn(ByteString body) throws Refusal {
    JsonNode listed;
    try {
      listed = JsonMapper.shared().readTree(body.toByteArray()).path("objects");
    } catch (JacksonException _) {
      throw Refusal.badRequest("the body is not JSON");
    }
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
