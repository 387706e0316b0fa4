package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.tenure.edge.admission.Budgets;
import io.tenure.fuzz.Wire;
import io.tenure.yjs.Messages;
import io.tenure.yjs.Updates;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** One y-websocket connection to a {@link OneNode}, as bytes on a wire. */
final class YjsClient {
  private static final int CONTINUATION = 0;
  private static final int PING = 9;
  private static final int CLOSE = 8;
  private static final int FINAL = 0x80;

  final Wire wire = new Wire();
  final Routes routes;

  /** It has a loop of its own, and so its own routes. */
  YjsClient(OneNode node, Budgets budgets, String query) {
    routes = node.routes(wire.channel.eventLoop(), budgets);
    HttpServer.install(wire.channel, routes);
    String upgrade =
        """
        GET /yjs/room%s HTTP/1.1\r
        Connection: Upgrade\r
        Upgrade: websocket\r
        Sec-WebSocket-Version: 13\r
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
        \r
        """
            .formatted(query);
    wire.send(upgrade.getBytes(ISO_8859_1));
  }

  /** A mask of zeros leaves the bytes as they are. */
  void send(Messages.Kind kind, ByteString body) {
    ByteString message = Messages.of(kind, body.toByteArray());
    ByteBuffer frame = ByteBuffer.allocate(14 + message.size()).put((byte) 0x82);
    if (message.size() < 126) {
      frame.put((byte) (0x80 | message.size()));
    } else if (message.size() <= 0xffff) {
      frame.put((byte) (0x80 | 126)).putShort((short) message.size());
    } else {
      frame.put((byte) (0x80 | 127)).putLong(message.size());
    }
    message.copyTo(frame.putInt(0));
    wire.channel.writeInbound(Unpooled.wrappedBuffer(frame.flip()));
  }

  /** Begins a normal close, with the code 1000. */
  void close() {
    wire.send(HexFormat.of().parseHex("88820000000003e8"));
  }

  /** Each update that has come whole, {@link Updates#describe in words}, and a close's code. */
  List<String> heard() {
    return heardWithQuestions().stream().filter(each -> !each.equals("asked")).toList();
  }

  /** The same, with "asked" wherever the edge asked what the client has. */
  List<String> heardWithQuestions() {
    byte[] bytes = wire.received();
    int start = new String(bytes, ISO_8859_1).indexOf("\r\n\r\n") + 4;
    ByteBuffer in = ByteBuffer.wrap(bytes).position(start);
    var heard = new ArrayList<String>();
    ByteString message = ByteString.EMPTY;
    while (in.hasRemaining()) {
      int first = in.get();
      int length = in.get();
      length = length == 126 ? in.getChar() : length == 127 ? (int) in.getLong() : length;
      ByteString payload = ByteString.copyFrom(in, length);
      if ((first & 0xf) == CLOSE) {
        heard.add("close " + (int) payload.asReadOnlyByteBuffer().getChar());
        continue;
      }
      if ((first & 0xf) == PING) {
        continue;
      }
      assertThat((first & 0xf) == CONTINUATION).isEqualTo(!message.isEmpty());
      message = message.concat(payload);
      if ((first & FINAL) != 0) {
        Messages.Message whole = Messages.parse(ByteString.copyFrom(message.toByteArray()));
        switch (whole.kind()) {
          case MISSING_UPDATES -> heard.add("synced " + Updates.describe(whole.body()));
          case UPDATE -> heard.add(Updates.describe(whole.body()));
          case STATE -> heard.add("asked");
          default -> {}
        }
        message = ByteString.EMPTY;
      }
    }
    return heard;
  }
}
