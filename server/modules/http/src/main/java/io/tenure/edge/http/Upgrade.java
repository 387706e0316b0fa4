package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.tenure.edge.metering.CryptoQueue;
import io.tenure.payload.WebCalls;
import java.net.InetAddress;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** What a socket's object may know of the request that opens it. */
final class Upgrade {
  private Upgrade() {}

  /** Those that the client offers, without the one that carries a token. */
  static List<String> subprotocolsOf(HttpRequest request) {
    return request.headers().getAll(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL).stream()
        .flatMap(header -> Stream.of(header.split(",", -1)))
        .map(String::strip)
        .filter(name -> !name.isEmpty() && !name.startsWith(AccessControl.SUBPROTOCOL_BEARER))
        .toList();
  }

  /** As the API's {@code Connection}. */
  static ByteString describe(
      HttpRequest request, Socket socket, String id, Channel channel, boolean hasOurToken) {
    ObjectNode json = Responses.JSON.createObjectNode().put("socket", id);
    json.putRawValue("parameters", new RawValue(socket.parameters().toStringUtf8()));
    json.put("isRaw", socket instanceof RawSocket).put("isReadOnly", socket.caller().getReadOnly());
    json.put(
        "address",
        CryptoQueue.addressOf(channel) instanceof InetAddress ip ? ip.getHostAddress() : "");
    json.put("path", socket instanceof RawSocket ? textOf(RawSocket.pathIn(request.uri())) : "/");
    ObjectNode headers = json.putObject("headers");
    for (Map.Entry<String, String> header : request.headers()) {
      String name = header.getKey().toLowerCase(Locale.ROOT);
      if (!WebCalls.isWithheld(name)
          && !(hasOurToken && name.equals("authorization"))
          && !HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL.contentEquals(name)) {
        String earlier = headers.has(name) ? headers.get(name).asString() + ", " : "";
        headers.put(name, earlier + textOf(header.getValue()));
      }
    }
    subprotocolsOf(request).forEach(json.putArray("subprotocols")::add);
    return UnsafeByteOperations.unsafeWrap(Responses.JSON.writeValueAsBytes(json));
  }

  /** Netty gives each byte of a head as one character. */
  private static String textOf(String bytes) {
    return new String(bytes.getBytes(ISO_8859_1), UTF_8);
  }
}
