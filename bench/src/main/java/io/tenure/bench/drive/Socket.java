package io.tenure.bench.drive;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.tenure.bench.check.Ledger;
import io.tenure.bench.check.Subscription;
import io.tenure.bench.report.Count;
import io.tenure.bench.workload.Seating.Seat;
import io.tenure.bench.workload.Type;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One client's WebSocket. If it is lost, it connects again and resumes after its last event. */
final class Socket {
  final Seat seat;
  final Type type;
  final Ledger ledger;
  Subscription subscription;

  private final Lane lane;
  // Not Netty's map of ints, where removing one of a run of ids takes as long as the run is.
  private final Map<Integer, Call> calls = new LinkedHashMap<>();
  private HttpPool pool;
  private URI edge;
  private Channel channel;
  private Runnable onFirstHello;
  private boolean greeted;
  private boolean left;

  /** The calls that wait while it reconnects at once, or null. */
  private List<Call> held;

  private boolean unflushed;
  private int lastId;

  Socket(Lane lane, Seat seat) {
    this.lane = lane;
    this.seat = seat;
    this.type = lane.plan().population().type(seat.object());
    this.ledger = lane.plan().ledgers().of(seat.object());
  }

  /** The edge that it last connected to, or null. */
  URI edge() {
    return edge;
  }

  void open(Runnable onFirstHello) {
    this.onFirstHello = onFirstHello;
    subscription = new Subscription(ledger, type.hasEvents());
    connect("");
  }

  /** Like {@link #open}, for a room that is being written to. */
  void join(Runnable onFirstHello) {
    this.onFirstHello = onFirstHello;
    subscription = Subscription.joining(ledger);
    connect("");
  }

  /** Closes it for good, and returns whether it was ever greeted. */
  boolean leave() {
    left = true;
    channel.close();
    return onFirstHello == null;
  }

  private void connect(String query) {
    if (left) {
      return;
    }
    Plan plan = lane.plan();
    pool = lane.pools().anyInService(seat.region());
    edge = pool.edge();
    String path = "/v1/objects/" + plan.population().path(seat.object()) + query;
    String home = plan.geography().name(plan.population().home(seat.object()));
    ChannelFuture connecting =
        Transport.connectSocket(lane.loop(), edge, path, home, new Receiver());
    connecting.addListener(
        connected -> {
          if (!connected.isSuccess()) {
            lane.pools().balancer.refusedBy(edge);
          }
        });
    channel = connecting.channel();
    channel.closeFuture().addListener(_ -> closed());
  }

  /** Moves if the other clients of its edge have. */
  void followPool(Duration within) {
    if (!edge.equals(pool.edge())) {
      lane.runWithin(within, channel::close);
    }
  }

  void greeted() {
    greeted = true;
    if (held != null) {
      held.stream().filter(call -> !call.done).forEach(this::send);
      held = null;
    }
    if (onFirstHello != null) {
      Runnable once = onFirstHello;
      onFirstHello = null;
      once.run();
    }
  }

  void send(Call call) {
    if (!greeted && held != null) {
      held.add(call);
      return;
    }
    if (!greeted) {
      lane.retry(call, 0);
      return;
    }
    calls.put(++lastId, call);
    ByteBuf frame = lane.encoder().socketFrame(call, lastId, channel.alloc().ioBuffer(256));
    channel.write(new TextWebSocketFrame(frame));
    if (!unflushed) {
      // After the rest of this turn of the loop, so that a busy socket's calls share a packet.
      unflushed = true;
      lane.loop().execute(this::flush);
    }
  }

  private void flush() {
    unflushed = false;
    channel.flush();
  }

  /** The call that an answer belongs to, or null if there is none. */
  Call takeCall(int id) {
    return calls.remove(id);
  }

  private void closed() {
    if (left || lane.loop().isShuttingDown()) {
      return;
    }
    if (greeted) {
      lane.recorder().count(Count.SOCKETS_LOST, lane.nowNanos());
    }
    // An edge that stops by itself has already spread its sockets' leaving over time.
    boolean isPrompt = greeted && lane.pools().survives(edge);
    greeted = false;
    calls.values().forEach(call -> lane.retry(call, 0));
    calls.clear();
    Runnable again = () -> connect(onFirstHello == null ? "?after=" + subscription.lastSeq() : "");
    if (isPrompt) {
      held = new ArrayList<>();
      again.run();
    } else {
      lane.runSoon(again);
    }
  }

  private final class Receiver extends SimpleChannelInboundHandler<TextWebSocketFrame> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame) {
      lane.frames().read(Socket.this, frame.content());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      lane.troubled(cause.toString());
      context.close();
    }
  }
}
