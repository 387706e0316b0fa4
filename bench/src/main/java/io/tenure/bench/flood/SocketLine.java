package io.tenure.bench.flood;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.tenure.bench.check.WrongAnswer;
import io.tenure.bench.drive.Transport;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A WebSocket on one object, with a window of writes. Those that apply must do so in order. */
final class SocketLine extends Line {
  private static final int WHOLE_TEXT = 0x81;
  private static final int MASKED = 0x80;
  private static final int TWO_LENGTH_BYTES = 126;

  final Target target;

  private final URI edge;
  private final int window;
  private final Map<Integer, Write> unanswered = new HashMap<>();
  private ByteBuf unflushed;
  private int lastId;
  private int lastAppliedId;
  private int lastValue;

  SocketLine(Crowd crowd, Pool pool, URI edge, Target target, int window) {
    super(crowd, pool);
    this.edge = edge;
    this.target = target;
    this.window = window;
  }

  @Override
  Channel connect(Receiver receiver) {
    String home = crowd.site.geography().name(target.home);
    return Transport.connectSocket(crowd.loop, edge, "/v1/objects/" + target.path, home, receiver)
        .channel();
  }

  @Override
  void send(Write write) {
    unanswered.put(++lastId, write);
    String start = "{\"t\":\"call\",\"id\":" + lastId + ",\"method\":\"add\",\"args\":";
    if (unflushed == null) {
      unflushed = channel.alloc().buffer();
      crowd.loop.execute(this::flush);
    }
    appendFrame(start + target.arguments + ",\"key\":\"" + write.key + "\"}");
  }

  /** Netty's encoder takes two buffers a frame, and the generator could not keep up. */
  private void appendFrame(String text) {
    byte[] bytes = text.getBytes(US_ASCII);
    int mask = crowd.random.nextInt();
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] ^= (byte) (mask >> (Byte.SIZE * (i % Integer.BYTES)));
    }
    unflushed.writeByte(WHOLE_TEXT);
    if (bytes.length < TWO_LENGTH_BYTES) {
      unflushed.writeByte(MASKED | bytes.length);
    } else {
      unflushed.writeByte(MASKED | TWO_LENGTH_BYTES).writeShort(bytes.length);
    }
    unflushed.writeIntLE(mask).writeBytes(bytes);
  }

  private void flush() {
    ByteBuf frames = unflushed;
    unflushed = null;
    channel.writeAndFlush(frames);
  }

  @Override
  void receive(Object message) {
    Answer answer = crowd.frames.read(((TextWebSocketFrame) message).content());
    if (answer.kind.equals("hello")) {
      becomeReady(window);
    } else if (answer.kind.equals("result") || answer.kind.equals("error")) {
      Write write = unanswered.remove(answer.id);
      if (write == null) {
        throw new WrongAnswer("%s: call %d was not waiting".formatted(target.path, answer.id));
      }
      if (answer.isAcknowledgement() && !write.inDoubt) {
        checkOrder(answer);
      }
      crowd.answered(write, answer, this);
    }
  }

  private void checkOrder(Answer answer) {
    if ((answer.id > lastAppliedId) != (answer.value > lastValue)) {
      crowd.wrong.add(
          "%s: calls %d and %d of one socket got %d and %d"
              .formatted(target.path, lastAppliedId, answer.id, lastValue, answer.value));
    }
    lastAppliedId = answer.id;
    lastValue = answer.value;
  }

  @Override
  List<Write> takeUnanswered() {
    List<Write> writes = List.copyOf(unanswered.values());
    unanswered.clear();
    return writes;
  }
}
