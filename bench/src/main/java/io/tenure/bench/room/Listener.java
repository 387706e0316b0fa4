package io.tenure.bench.room;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.tenure.bench.check.Ledger;
import io.tenure.bench.check.WrongAnswer;
import io.tenure.bench.drive.Transport;
import java.net.URI;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JacksonException;

/** One member of the room. If its socket is lost, it resumes at the next edge of its region. */
final class Listener {
  private static final int RETRY_WITHIN_MILLIS = 1000;

  private final Gallery gallery;
  private final Script script;
  private final int number;
  private final int region;
  private int edgeTurn;
  private long fromRegionNanos;
  private Channel channel;
  private boolean greeted;
  private boolean joined;
  // After a wrong answer, all that follows would only look wrong too.
  private boolean disqualified;
  private int lastSeq;
  private int heardPhase;
  // What this process had seen when the join or the read was sent, which they must see too.
  private int knownSeq;

  Listener(Gallery gallery, int number, int edgeTurn) {
    this.gallery = gallery;
    this.script = gallery.script;
    this.number = number;
    region = number % gallery.order.edges().size();
    this.edgeTurn = edgeTurn;
  }

  void connect() {
    List<URI> edges = gallery.order.edges().get(region);
    int place = edgeTurn++ % edges.size();
    URI edge = edges.get(place);
    fromRegionNanos = gallery.order.siteMillis().get(region).get(place) * 1_000_000L / 2;
    String path = "/v1/objects/" + gallery.order.room() + (lastSeq == 0 ? "" : "?after=" + lastSeq);
    knownSeq = script.ledger.highestSeq();
    channel =
        Transport.connectSocket(gallery.loop, edge, path, gallery.order.home(), new Receiver())
            .channel();
    channel.closeFuture().addListener(_ -> closed());
  }

  /** The events that it has yet to hear, and its history if it has none. */
  int owed(int finalSeq) {
    return disqualified ? 0 : Math.max(0, finalSeq - lastSeq) + (joined ? 0 : 1);
  }

  private void receive(ByteBuf bytes) {
    Gallery.Event next = greeted ? gallery.recognise(lastSeq + 1, bytes) : null;
    if (next != null) {
      hear(next);
      return;
    }
    Frame frame = new Frame(bytes, script, knownSeq);
    switch (frame.kind) {
      case "hello" -> greet(frame.seq);
      case "event" -> {
        require(greeted && frame.seq == lastSeq + 1 && frame.ordinal != Ledger.UNKNOWN, bytes);
        hear(gallery.learn(frame.seq, frame.ordinal, bytes));
      }
      case "result" -> {
        require(frame.hasHistory && !joined, bytes);
        joined = true;
        gallery.hearing.joins.record(gallery.nowNanos() - script.joinDueNanos(number));
        gallery.hearing.joinedAt.record(gallery.nowNanos() - script.startNanos);
      }
      case "error" -> {
        require(frame.retryable, bytes);
        gallery.hearing.refusedReads++;
        Channel asked = channel;
        later(() -> readHistory(asked));
      }
      // Kinds may be added to the protocol. A reset, though, means that events were missed.
      default -> require(!frame.kind.isEmpty() && !frame.kind.equals("reset"), bytes);
    }
  }

  private void greet(int seq) {
    if (greeted || (lastSeq > 0 && seq != lastSeq)) {
      throw new WrongAnswer("a hello at %d came after event %d".formatted(seq, lastSeq));
    }
    if (lastSeq == 0 && seq < knownSeq) {
      throw new WrongAnswer("a hello at %d, though %d was seen before".formatted(seq, knownSeq));
    }
    script.ledger.read(seq, 0);
    greeted = true;
    lastSeq = seq;
    if (!joined) {
      readHistory(channel);
    }
  }

  private void readHistory(Channel socket) {
    if (socket.isActive()) {
      knownSeq = script.ledger.highestSeq();
      String arguments = "{\"limit\":" + script.settings.history() + "}";
      socket.writeAndFlush(
          new TextWebSocketFrame(
              "{\"t\":\"call\",\"id\":1,\"method\":\"history\",\"args\":" + arguments + "}"));
    }
  }

  private void hear(Gallery.Event event) {
    lastSeq++;
    long nowNanos = gallery.nowNanos();
    event.waits().absolute.record(nowNanos - event.dueNanos());
    long floorNanos = event.floorNanos().get(region) + fromRegionNanos;
    event.waits().aboveFloor.record(nowNanos - event.dueNanos() - floorNanos);
    while (heardPhase < event.phase()) {
      long sinceNanos = nowNanos - script.phaseStartNanos(++heardPhase);
      gallery.hearing.phases.get(heardPhase).firstEvent.record(sinceNanos);
    }
  }

  private void closed() {
    if (gallery.loop.isShuttingDown()) {
      return;
    }
    if (greeted) {
      gallery.hearing.phases.get(script.phaseAt(gallery.nowNanos())).socketsLost++;
    } else if (!joined) {
      gallery.hearing.failedConnects++;
    }
    greeted = false;
    later(this::connect);
  }

  private void later(Runnable task) {
    gallery.loop.schedule(task, gallery.random.nextInt(RETRY_WITHIN_MILLIS), TimeUnit.MILLISECONDS);
  }

  private void require(boolean condition, ByteBuf frame) {
    if (!condition) {
      String start =
          frame.toString(frame.readerIndex(), Math.min(frame.readableBytes(), 200), UTF_8);
      throw new WrongAnswer("after event %d came %s".formatted(lastSeq, start));
    }
  }

  private final class Receiver extends SimpleChannelInboundHandler<TextWebSocketFrame> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame) {
      try {
        if (!disqualified) {
          receive(frame.content());
        }
      } catch (WrongAnswer | JacksonException e) {
        disqualified = true;
        gallery.wrong.add("listener %d: %s".formatted(number, e.getMessage()));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
