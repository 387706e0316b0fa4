package io.tenure.edge.http;

import com.google.protobuf.ByteString;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.wire.Methods;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/**
 * {@code GET /v1/admin/objects/{type}/{name}/sql}. The object's owner runs the statement, since
 * pages that were read from the shard one after another might not fit together.
 */
record SqlRoute(Lane edge, HttpConnection client) {
  void serve(String object, Map<String, String> query) throws Refusal {
    String statement = query.getOrDefault("q", "");
    if (statement.isBlank()) {
      throw Refusal.badRequest(
          "give the statement as 'q', as in ?q=SELECT+name+FROM+sqlite_schema");
    }
    byte[] request =
        JsonMapper.shared()
            .writeValueAsBytes(Map.of("sql", statement, "limit", Inputs.limit(query)));
    var call =
        new Invocation(
            object, Methods.QUERY_DATABASE, ByteString.copyFrom(request), true, "", "", false);
    // A call would give a mistyped name a home, so the name is looked up first.
    edge.inspector()
        .object(object)
        .whenComplete(
            (found, failure) -> {
              if (failure != null) {
                client.answer(Result.refusal(Code.UNAVAILABLE, "no replica answered in time"));
              } else if (found.shard() == null) {
                client.answer(
                    Result.refusal(Code.NOT_FOUND, "there has never been such an object"));
              } else {
                edge.call(client.share, call, client::answer);
              }
            });
  }
}
