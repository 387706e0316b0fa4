package io.tenure.edge.yjs;

import static io.netty.handler.codec.http.HttpHeaderNames.AUTHORIZATION;
import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.tenure.edge.Code;
import io.tenure.edge.http.AccessControl;
import io.tenure.edge.http.HttpConnection;
import io.tenure.edge.http.Inputs;
import io.tenure.edge.http.Refusal;
import io.tenure.edge.http.SocketProtocol.Target;
import java.time.Duration;

/**
 * Tells a y-websocket client why it may not connect.
 *
 * <p>A WebSocket hides the status of a refused upgrade, so that client would only try again for
 * ever, and its user's edits would never be saved. So if its token has expired, or its room's name
 * is unusable, the upgrade is accepted and the socket is closed in the same breath, with a code
 * that says so. Such a socket joins no room, and none of its frames is read.
 */
final class YjsRefusal {
  /**
   * Before its version 3.1, the client connects again 0.1 s after any close. A lasting refusal
   * waits for so long, which slows that loop.
   */
  static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** From version 3.1 on, a client does not connect again after a code from 4400 to 4499. */
  private static final int LASTING_FAILURE = 4000;

  private static final int CLOSE_FRAME = 0x88;

  /** A close frame has room for 123 bytes of reason. */
  private static final int LONGEST_REASON = 120;

  private YjsRefusal() {}

  static WebSocketCloseStatus statusFor(Code code, String reason) {
    String ascii = reason.replaceAll("[^ -~]", "?");
    return new WebSocketCloseStatus(
        code.httpStatus < 500 && !code.isRetryable()
            ? LASTING_FAILURE + code.httpStatus
            : WebSocketCloseStatus.TRY_AGAIN_LATER.code(),
        ascii.substring(0, Math.min(ascii.length(), LONGEST_REASON)));
  }

  /** Throws the refusal again if it is to be answered over HTTP. */
  static void answer(FullHttpRequest request, Target target, Refusal refusal, HttpConnection client)
      throws Refusal {
    Code code = refusal.result().code();
    if (code != Code.BAD_REQUEST && !(code == Code.UNAUTHENTICATED && hasToken(request, target))) {
      throw refusal;
    }
    String head;
    try {
      head = new Handshake().headFor(request);
    } catch (WebSocketHandshakeException _) {
      throw refusal;
    }
    WebSocketCloseStatus status = statusFor(code, refusal.getMessage());
    client
        .context()
        .executor()
        .schedule(() -> client.sendAndClose(bytesOf(head, status)), PAUSE_NANOS, NANOSECONDS);
  }

  private static boolean hasToken(FullHttpRequest request, Target target) throws Refusal {
    return request.headers().contains(AUTHORIZATION)
        || request.headers().contains(SEC_WEBSOCKET_PROTOCOL)
        || Inputs.accessToken(Inputs.parameters(target.query())) != null;
  }

  private static ByteBuf bytesOf(String head, WebSocketCloseStatus status) {
    byte[] reason = status.reasonText().getBytes(ISO_8859_1);
    return Unpooled.buffer()
        .writeBytes(head.getBytes(ISO_8859_1))
        .writeByte(CLOSE_FRAME)
        .writeByte(Short.BYTES + reason.length)
        .writeShort(status.code())
        .writeBytes(reason);
  }

  /** Has Netty check the request and make the response, but leaves the pipeline as it is. */
  private static final class Handshake extends WebSocketServerHandshaker13 {
    Handshake() {
      super("", AccessControl.SUBPROTOCOL, /* allowExtensions= */ false, LONGEST_REASON);
    }

    String headFor(FullHttpRequest request) {
      FullHttpResponse response = newHandshakeResponse(request, null);
      var head = new StringBuilder("HTTP/1.1 " + response.status() + "\r\n");
      response.headers().forEach(it -> head.append(it.getKey() + ": " + it.getValue() + "\r\n"));
      response.release();
      return head.append("\r\n").toString();
    }
  }
}
