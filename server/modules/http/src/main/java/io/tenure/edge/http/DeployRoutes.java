package io.tenure.edge.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.code.DeployRelay;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.wire.CodeRequest;
import io.tenure.wire.DeployReport;
import io.tenure.wire.RegistryCalls;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The paths that the deploy command uses. They speak protobuf, and are not public. An admin token
 * opens them, but hosts store and run only what the deployer has signed.
 */
record DeployRoutes(Lane lane, NodeControls node, HttpConnection client, Executor loop) {
  private static final String PREFIX = "/v1/admin/deploy/";

  static boolean has(String path) {
    return path.startsWith(PREFIX);
  }

  void serve(String path, ByteString body) throws Refusal {
    String step = path.substring(PREFIX.length());
    switch (step) {
      case "check" -> answer(relay().check(requestIn(body).getBundlesList()));
      case "settle" -> answer(relay().settle(requestIn(body).getDeployment()));
      default -> {
        var call =
            new Invocation(RegistryCalls.OBJECT, Inputs.method(step), body, false, "", "", false);
        lane.call(
            client.share,
            call,
            result ->
                client.respond(
                    result.code() == Code.OK ? responseOf(result.value()) : Responses.of(result)));
      }
    }
  }

  private DeployRelay relay() throws Refusal {
    return node.deployRelay()
        .orElseThrow(() -> new Refusal(Code.UNAVAILABLE, "this node is starting"));
  }

  private static CodeRequest requestIn(ByteString body) throws Refusal {
    try {
      return CodeRequest.parseFrom(body);
    } catch (InvalidProtocolBufferException _) {
      throw Refusal.badRequest("this path is for ./tenure deploy");
    }
  }

  private void answer(CompletableFuture<DeployReport> report) {
    var _ = report.thenAcceptAsync(it -> client.respond(responseOf(it.toByteString())), loop);
  }

  private static EncodedResponse responseOf(ByteString message) {
    return EncodedResponse.of(
        EncodedResponse.firstLines(200, "application/x-protobuf"), message.toByteArray());
  }
}
