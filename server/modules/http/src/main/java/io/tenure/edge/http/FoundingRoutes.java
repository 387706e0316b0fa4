package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;

import io.netty.handler.codec.http.FullHttpRequest;
import io.tenure.admin.FoundingControls;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.InitOutcome;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The paths that found a cluster and name it. A node has them before it has a map. */
final class FoundingRoutes {
  private static final String INIT = "/v1/admin/init";
  private static final String CLUSTER = "/v1/admin/cluster";

  private FoundingRoutes() {}

  static boolean has(String path) {
    return path.equals(INIT) || path.equals(CLUSTER);
  }

  static CompletableFuture<EncodedResponse> serve(
      FullHttpRequest request, String path, String query, NodeControls node) throws Refusal {
    FoundingControls founding =
        node.founding().orElseThrow(() -> new Refusal(Code.UNAVAILABLE, "this node is starting"));
    if (path.equals(CLUSTER)) {
      Routes.allow(request, GET, HEAD);
      return CompletableFuture.completedFuture(
          Responses.json(founding.clusterId().map(FoundingRoutes::withTime).orElse(Map.of())));
    }
    Routes.allow(request, POST);
    String purpose = Inputs.parameters(query).get("for");
    if (purpose != null && !purpose.equals("restore")) {
      throw Refusal.badRequest("the parameter 'for' takes only 'restore'");
    }
    return founding.init(purpose != null).thenApply(FoundingRoutes::responseTo);
  }

  private static Map<String, String> withTime(String cluster) {
    return new TreeMap<>(Map.of("cluster", cluster, "time", Instant.now().toString()));
  }

  private static EncodedResponse responseTo(InitOutcome outcome) {
    return switch (outcome) {
      case InitOutcome.Ordered _ -> naming(Optional.empty());
      case InitOutcome.Exists(var cluster) -> naming(Optional.of(cluster));
      case InitOutcome.Unanswered(var why) -> Responses.of(Result.refusal(Code.UNAVAILABLE, why));
      case InitOutcome.Refused(var why) -> Responses.of(Result.refusal(Code.REJECTED, why));
    };
  }

  private static EncodedResponse naming(Optional<String> cluster) {
    return Responses.json(cluster.map(id -> Map.of("cluster", id)).orElse(Map.of()));
  }
}
