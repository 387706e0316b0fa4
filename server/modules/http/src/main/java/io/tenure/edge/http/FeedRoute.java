package io.tenure.edge.http;

import com.google.protobuf.ByteString;
import io.tenure.backup.Selection;
import io.tenure.backup.open.Feed;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** {@code GET /v1/admin/changes}, which needs no edge on the node. */
final class FeedRoute {
  static final String PATH = "/v1/admin/changes";

  private static final Set<String> PARAMETERS = Set.of("after", "type", "jurisdiction");

  private FeedRoute() {}

  static CompletableFuture<EncodedResponse> serve(Map<String, String> query, NodeControls node)
      throws Refusal {
    if (!PARAMETERS.containsAll(query.keySet())) {
      throw Refusal.badRequest("the feed takes only 'after', 'type' and 'jurisdiction'");
    } else if (!Selection.isType(query.getOrDefault("type", "any"))) {
      throw Refusal.badRequest("'type' is the name of a type");
    }
    return node.feed()
        .orElseThrow(() -> new Refusal(Code.UNAVAILABLE, "this node is starting"))
        .read(
            new Feed.Request(
                query.getOrDefault("after", ""),
                Optional.ofNullable(query.get("type")),
                query.getOrDefault("jurisdiction", "")))
        .thenApply(FeedRoute::responseTo);
  }

  private static EncodedResponse responseTo(Feed.Outcome outcome) {
    return switch (outcome) {
      case Feed.Outcome.Page(ByteString lines) ->
          EncodedResponse.of(EncodedResponse.firstLines(200, "application/x-ndjson"), lines);
      case Feed.Outcome.Mistake(String why) -> Responses.of(Result.refusal(Code.BAD_REQUEST, why));
      case Feed.Outcome.Lost(String why) -> Responses.of(Result.refusal(Code.REJECTED, why));
      case Feed.Outcome.TryAgain(String why) -> Responses.of(Result.refusal(Code.UNAVAILABLE, why));
    };
  }
}
