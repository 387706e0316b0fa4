package io.tenure.bench.flood;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.util.collection.IntObjectHashMap;
import io.tenure.bench.check.WrongAnswer;
import io.tenure.bench.drive.Transport;
import java.net.URI;
import java.util.List;

/** A WebSocket on one object, with a window of writes. Those that apply must do so in order. */
final class SocketLine extends Line {
  final Target target;

  private final URI edge;
  private final int window;
  private final IntObjectHashMap<Write> unanswered = new IntObjectHashMap<>();
  private boolean unflushed;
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
    channel.write(
        new TextWebSocketFrame(
            ascii(start + target.arguments + ",\"key\":\"" + write.key + "\"}")));
    if (!unflushed) {
      unflushed = true;
      crowd.loop.execute(this::flush);
    }
  }

  private void flush() {
    unflushed = false;
    channel.flush();
  }

  @Override
  void receive(Object message) {
    Answer answer = Answer.ofFrame(((TextWebSocketFrame) message).content());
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
