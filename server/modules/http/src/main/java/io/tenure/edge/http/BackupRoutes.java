package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpRequest;
import io.tenure.admin.BackupRelay;
import io.tenure.edge.Code;
import io.tenure.wire.RelayRequest;
import java.util.concurrent.CompletableFuture;

/** The paths that the backup and restore commands use. They speak protobuf, and are not public. */
final class BackupRoutes {
  private static final String MAP = "/v1/admin/backup/map";
  private static final String RELAY = "/v1/admin/backup/relay";

  private BackupRoutes() {}

  static boolean has(String path) {
    return path.equals(MAP) || path.equals(RELAY);
  }

  static CompletableFuture<EncodedResponse> serve(
      FullHttpRequest request, String path, NodeControls node) throws Refusal {
    if (node.cluster().isEmpty()) {
      throw new Refusal(Code.UNAVAILABLE, "this node is starting");
    }
    BackupRelay relay =
        node.backupRelay()
            .orElseThrow(
                () ->
                    new Refusal(
                        Code.FORBIDDEN,
                        "with security on, backups go through a store or a coordinator"));
    if (path.equals(MAP)) {
      Routes.allow(request, GET);
      return CompletableFuture.completedFuture(responseOf(relay.map()));
    }
    Routes.allow(request, POST);
    try {
      return relay
          .relay(RelayRequest.parseFrom(ByteBufUtil.getBytes(request.content())))
          .thenApply(BackupRoutes::responseOf);
    } catch (InvalidProtocolBufferException e) {
      throw Refusal.badRequest("this path is for ./tenure backup and ./tenure restore");
    }
  }

  private static EncodedResponse responseOf(Message message) {
    return EncodedResponse.of(
        EncodedResponse.firstLines(200, "application/x-protobuf"), message.toByteArray());
  }
}
