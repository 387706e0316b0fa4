package io.tenure.edge.http;

import com.google.protobuf.ByteString;
import io.tenure.admin.ClusterControls;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** {@code GET /v1/admin/objects/{type}/{name}/state}, which needs no edge on the node. */
final class StateRoute {
  private StateRoute() {}

  static CompletableFuture<EncodedResponse> serve(
      String object, Map<String, String> query, NodeControls node) throws Refusal {
    if (!node.mayReadStoredState()) {
      throw new Refusal(
          Code.FORBIDDEN,
          "where nodes have certificates, only a host may read stored state; ask a node with that"
              + " role");
    }
    String from = query.getOrDefault("from", "");
    if (from.length() % 2 != 0 || from.startsWith("ff") || !from.matches("[0-9a-f]*")) {
      throw Refusal.badRequest("'from' is the 'next' of the page before");
    }
    int limit = Inputs.limit(query);
    ClusterControls cluster =
        node.cluster().orElseThrow(() -> new Refusal(Code.UNAVAILABLE, "this node is starting"));
    return cluster
        .state(object, ByteString.copyFrom(HexFormat.of().parseHex(from)), limit)
        .thenApply(Responses::json)
        .exceptionally(
            _ -> Responses.of(Result.refusal(Code.UNAVAILABLE, "no replica answered in time")));
  }
}
