package io.tenure.edge.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.admin.ClusterControls;
import io.tenure.admin.SecondCopysDatabase;
import io.tenure.admin.StateSelection;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.LogPosition;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * {@code GET /v1/admin/objects/{type}/{name}/state} and {@code /log}, which need no edge on the
 * node.
 */
final class StateRoute {
  private static final Set<String> PARAMETERS = Set.of("field", "key", "from", "limit", "copy");

  private StateRoute() {}

  static CompletableFuture<EncodedResponse> serve(
      String object, Map<String, String> query, NodeControls node) throws Refusal {
    if (query.containsKey("database")) {
      return serveDatabase(object, query, node);
    }
    String from = query.getOrDefault("from", "");
    if (from.length() % 2 != 0 || from.startsWith("ff") || !from.matches("[0-9a-f]*")) {
      throw Refusal.badRequest("'from' is the 'next' of the page before");
    }
    StateSelection wanted = selectionIn(query).from(ByteString.fromHex(from));
    int limit = Inputs.limit(query);
    return responseTo(
        query.containsKey("copy")
            ? clusterOf(node).secondCopy(object, shardOfCopy(query), wanted, limit)
            : clusterOf(node).state(object, wanted, limit));
  }

  /** A second copy's SQLite file, whole if it is small, and otherwise one part of it. */
  private static CompletableFuture<EncodedResponse> serveDatabase(
      String object, Map<String, String> query, NodeControls node) throws Refusal {
    String wanted = query.get("database");
    if (!wanted.matches("all|[1-9][0-9]{0,4}") || query.size() > 2) {
      throw Refusal.badRequest(
          "'database' is 'all' or the number of a part, and takes only 'copy'");
    }
    boolean isWhole = wanted.equals("all");
    int number = isWhole ? 1 : Integer.parseInt(wanted);
    int shard = shardOfCopy(query);
    return orUnavailable(
        clusterOf(node)
            .databaseOfSecondCopy(object, shard, number)
            .thenApply(part -> responseWith(part, number, isWhole)));
  }

  private static EncodedResponse responseWith(
      SecondCopysDatabase.Part part, int number, boolean isWhole) {
    if (part.parts() == 0) {
      return Responses.of(
          Result.refusal(Code.NOT_FOUND, "that shard keeps no second copy with a database"));
    } else if (number > part.parts() || (isWhole && part.parts() > 1)) {
      String advice =
          "the database has the parts 1 to %d: ask for each, and join them in order"
              .formatted(part.parts());
      return Responses.of(Result.refusal(Code.BAD_REQUEST, advice));
    }
    return EncodedResponse.of(
        EncodedResponse.firstLines(200, "application/octet-stream"), part.bytes());
  }

  static int shardOfCopy(Map<String, String> query) throws Refusal {
    String shard = query.getOrDefault("copy", "");
    if (!shard.matches("[1-9][0-9]{0,8}")) {
      throw Refusal.badRequest("'copy' is the number of the shard that keeps the second copy");
    }
    return Integer.parseInt(shard);
  }

  private static StateSelection selectionIn(Map<String, String> query) throws Refusal {
    String field = query.get("field");
    String key = query.get("key");
    if (!PARAMETERS.containsAll(query.keySet())) {
      throw Refusal.badRequest(
          "the state view takes only 'field', 'key', 'from', 'limit' and 'copy'");
    } else if (field == null && key != null) {
      throw Refusal.badRequest("give the 'field' that has this 'key' too");
    } else if (field == null) {
      return StateSelection.ALL;
    }
    try {
      return StateSelection.of(field, key);
    } catch (IllegalArgumentException e) {
      throw Refusal.badRequest(e.getMessage());
    }
  }

  static CompletableFuture<EncodedResponse> serveLog(
      String object, Map<String, String> query, NodeControls node) throws Refusal {
    try {
      var after =
          LogPosition.parseFrom(Base64.getUrlDecoder().decode(query.getOrDefault("after", "")));
      return responseTo(clusterOf(node).log(object, after));
    } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
      throw Refusal.badRequest("'after' is the 'next' of the page before");
    }
  }

  private static ClusterControls clusterOf(NodeControls node) throws Refusal {
    if (!node.mayReadStoredState()) {
      throw new Refusal(
          Code.FORBIDDEN,
          "where nodes have certificates, only a host may read stored state and logs; ask a node"
              + " with that role");
    }
    return node.cluster().orElseThrow(() -> new Refusal(Code.UNAVAILABLE, "this node is starting"));
  }

  private static CompletableFuture<EncodedResponse> responseTo(CompletableFuture<?> page) {
    return orUnavailable(page.thenApply(Responses::json));
  }

  private static CompletableFuture<EncodedResponse> orUnavailable(
      CompletableFuture<EncodedResponse> response) {
    return response.exceptionally(
        _ -> Responses.of(Result.refusal(Code.UNAVAILABLE, "no replica answered in time")));
  }
}
