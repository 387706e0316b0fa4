package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.FullHttpRequest;
import io.tenure.admin.ClusterControls;
import io.tenure.admin.ClusterControls.Change;
import io.tenure.admin.ClusterControls.Outcome;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The paths that are about the whole cluster. Every node has them, whatever its roles. */
final class ClusterRoutes {
  private static final String STATUS = "/v1/admin/status";
  private static final Pattern NODE = Pattern.compile("/v1/admin/nodes/([\\w.-]{1,63})(/drain)?");

  private ClusterRoutes() {}

  static boolean has(String path) {
    return path.equals(STATUS)
        || NODE.matcher(path).matches()
        || TransferRoute.has(path)
        || JurisdictionRoute.has(path);
  }

  static CompletableFuture<EncodedResponse> serve(
      FullHttpRequest request, String path, ClusterControls cluster) throws Refusal {
    if (TransferRoute.has(path)) {
      return TransferRoute.serve(request, path, cluster);
    }
    if (JurisdictionRoute.has(path)) {
      return JurisdictionRoute.serve(request, path, cluster).thenApply(it -> responseTo(it, ""));
    }
    Matcher node = NODE.matcher(path);
    if (!node.matches()) {
      Routes.allow(request, GET, HEAD);
      return cluster.status().thenApply(Responses::json);
    }
    Change change;
    if (node.group(2) == null) {
      Routes.allow(request, DELETE);
      change = Change.REMOVE;
    } else {
      Routes.allow(request, POST, DELETE);
      change = request.method().equals(POST) ? Change.DRAIN : Change.CANCEL_DRAIN;
    }
    String id = node.group(1);
    return cluster.change(id, change).thenApply(outcome -> responseTo(outcome, id));
  }

  private static EncodedResponse responseTo(Outcome outcome, String id) {
    return switch (outcome) {
      case Outcome.Done _ -> Responses.json(Map.of());
      case Outcome.Refused(var why) -> Responses.of(Result.refusal(Code.REJECTED, why));
      case Outcome.NoSuchNode _ ->
          Responses.of(Result.refusal(Code.NOT_FOUND, "there is no node " + id));
      case Outcome.NoAnswer _ -> {
        ByteString why = ByteString.copyFromUtf8("no coordinator answered in time");
        yield Responses.of(new Result(Code.TIMEOUT, why, "", 0, /* mayHaveApplied= */ true));
      }
    };
  }
}
