package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;

/**
 * A path that shows whether WebSockets get through to a node. It accepts any upgrade and closes the
 * socket at once, and it answers a plain request with 200.
 *
 * <p>A browser never says why a socket failed to open. If this path answers a request and yet no
 * socket opens on it, the cause lies between the client and the node, and waiting will not help.
 */
final class SocketCheck {
  static final String PATH = "/healthz/socket";

  /** RFC 6455 has a server hash the client's key together with this. */
  private static final String KEY_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

  /** A frame that closes the socket with the code 1000. */
  private static final byte[] NORMAL_CLOSE = {(byte) 0x88, 2, 0x03, (byte) 0xe8};

  private SocketCheck() {}

  static void serve(HttpRequest request, HttpConnection client) {
    if (!Socket.isUpgrade(request)) {
      client.respond(Responses.text(200, "this path takes a WebSocket, and closes it at once\n"));
      return;
    }
    String head =
        "HTTP/1.1 101 Switching Protocols\r\nupgrade: websocket\r\nconnection: upgrade\r\n"
            + "sec-websocket-accept: "
            + acceptanceOf(request.headers().get(HttpHeaderNames.SEC_WEBSOCKET_KEY))
            + "\r\n\r\n";
    client
        .context()
        .writeAndFlush(Unpooled.copiedBuffer(head.getBytes(ISO_8859_1), NORMAL_CLOSE))
        .addListener(ChannelFutureListener.CLOSE);
  }

  private static String acceptanceOf(String key) {
    try {
      byte[] hash =
          MessageDigest.getInstance("SHA-1").digest((key + KEY_SUFFIX).getBytes(ISO_8859_1));
      return Base64.getEncoder().encodeToString(hash);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-1", e);
    }
  }
}
