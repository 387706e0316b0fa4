package io.tenure.edge.http;

import com.google.protobuf.ByteString;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.wire.Methods;
import java.util.Map;

/** {@code POST /v1/admin/objects/{type}/{name}/restore}, which only the command uses. */
record RestoreRoute(Lane edge, HttpConnection client) {
  void serve(String object, ByteString request) {

    var call = new Invocation(object, Methods.RESTORE, request, false, "", "", false);
    edge.call(client.share, call, this::answer);
  }

  private void answer(Result result) {
    if (result.code() == Code.OK) {
      client.respond(Responses.json(Map.of("head", result.value().toByteArray())));
    } else {
      client.answer(result);
    }
  }
}
