package io.tenure.edge.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2Error.FLOW_CONTROL_ERROR;
import static io.netty.handler.codec.http2.Http2Error.INTERNAL_ERROR;
import static io.netty.handler.codec.http2.Http2Error.NO_ERROR;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.tenure.edge.Client;
import io.tenure.edge.metering.Holding;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.Semaphore;

/** The open streams of one connection, and the channels that carry them. */
final class Http2Streams {
  static final int MOST_OPEN = 256;

  /**
   * A call goes on when its stream is cancelled. Beyond so many of those, new streams are refused.
   * That bounds the work of a "rapid reset" attack, and spares the other calls on the connection.
   */
  private static final int MOST_ABANDONED_CALLS = 4 * MOST_OPEN;

  private static final int SPARE_SECONDS = 1;

  final Http2Output output;
  final Http2Window window = new Http2Window(0, DEFAULT_WINDOW_SIZE);

  private final Channel connection;
  private final Routes routes;
  private final Holding holding;
  private final ConnectionTimeouts timeouts;
  private final ConnectionTimeouts.Guard idleness;
  private final Map<Integer, Http2Stream> open = new HashMap<>();

  /** Those whose responses wait for the client, the longest first. */
  private final SequencedSet<Http2Stream> blocked = new LinkedHashSet<>();

  /** Channels that wait a moment for the next stream. Each has one of the node's permits. */
  private final ArrayDeque<StreamChannel> spares = new ArrayDeque<>(1);

  private final Semaphore sparePermits;

  /**
   * Admission remembers how busy a client has been. A new channel takes over that memory from one
   * that has closed, so a flood fares as it would over as many HTTP/1.1 connections.
   */
  private final ArrayDeque<Client> freeShares = new ArrayDeque<>(1);

  private int firstWindowBytes = DEFAULT_WINDOW_SIZE;
  private int closingChannels;
  private int abandonedCalls;
  private boolean areSparesDue;

  Http2Streams(
      Channel connection,
      Http2Output output,
      Routes routes,
      ConnectionTimeouts timeouts,
      Semaphore sparePermits) {
    this.connection = connection;
    this.output = output;
    this.routes = routes;
    this.holding = connection.pipeline().get(Holding.class);
    this.timeouts = timeouts;
    this.sparePermits = sparePermits;
    this.idleness =
        timeouts.new Guard() {
          // Each stream has a deadline of its own.
          @Override
          void expire() {
            if (open.isEmpty()) {
              super.expire();
            } else {
              used();
            }
          }
        };
  }

  ConnectionTimeouts.Guard idleness() {
    return idleness;
  }

  /** Null unless it is open. */
  Http2Stream get(int id) {
    return open.get(id);
  }

  boolean isIdle() {
    return open.isEmpty() && !holding.hasUnsentBytes();
  }

  boolean leavesAnswersUnread() {
    return !blocked.isEmpty() || holding.hasUnsentBytes();
  }

  /** However full the node is, a connection may have one request, as over HTTP/1.1. */
  boolean hasRoom() {
    idleness.used();
    return open.size() < MOST_OPEN
        && abandonedCalls < MOST_ABANDONED_CALLS
        && ((open.isEmpty() && closingChannels == 0) || hasRoomForFurtherStream());
  }

  /** The room that dawdlers can be made to give up is kept for clients that read their answers. */
  private boolean hasRoomForFurtherStream() {
    return leavesAnswersUnread()
        ? routes.holdings.hasRoomFor(StreamChannel.BYTES)
        : routes.holdings.makeRoomFor(StreamChannel.BYTES);
  }

  void begin(int id, Http2Headers head, boolean isLast) throws Http2Exception {
    Http2Stream.requireTarget(head, id);
    long declaredBytes = Http2Stream.declaredBytesIn(head, id);
    var stream = new Http2Stream(id, head, declaredBytes, this, takeChannel());
    open.put(id, stream);
    stream.channel.carry(stream);
    stream.readHead(head, isLast);
  }

  private StreamChannel takeChannel() {
    while (!spares.isEmpty()) {
      StreamChannel spare = takeSpare();
      if (spare.isClean()) {
        return spare;
      }
      spare.close();
    }
    Client share = freeShares.isEmpty() ? new Client() : freeShares.pop();
    var channel = new StreamChannel(connection, this, routes, share);
    timeouts.watch(channel);
    return channel;
  }

  private StreamChannel takeSpare() {
    sparePermits.release();
    return spares.pop();
  }

  /** The stream has sent all that it had, or else as much as it could. */
  void sent(Http2Stream stream, boolean isAll) {
    if (!isAll && stream.channel.isOpen()) {
      blocked.add(stream);
    } else if (!blocked.isEmpty()) {
      blocked.remove(stream);
    }
    endIfDone(stream);
  }

  void endIfDone(Http2Stream stream) {
    if (!stream.isDone() || !forget(stream)) {
      return;
    }
    StreamChannel channel = stream.channel;
    channel.carry(null);
    if (channel.requests.holding.isReading() || !sparePermits.tryAcquire()) {
      channel.close();
      return;
    }
    spares.push(channel);
    if (!areSparesDue) {
      areSparesDue = true;
      connection.eventLoop().schedule(this::closeSpares, SPARE_SECONDS, SECONDS);
    }
  }

  private void closeSpares() {
    areSparesDue = false;
    while (!spares.isEmpty()) {
      takeSpare().close();
    }
  }

  /** Returns whether it was still open. */
  private boolean forget(Http2Stream stream) {
    idleness.used();
    if (!blocked.isEmpty()) {
      blocked.remove(stream);
    }
    return open.remove(stream.id) != null;
  }

  /** Ends it without a word to the client. */
  void drop(Http2Stream stream) {
    forget(stream);
    stream.channel.close();
  }

  /** The stream is null if it had none. */
  void closed(StreamChannel channel, Http2Stream stream) {
    freeShares.push(channel.requests.share);
    if (stream == null) {
      return;
    }
    if (forget(stream) && !stream.isDone()) {
      // Node's client would take CANCEL for the end of the body, and report no error.
      output.reset(stream.id, stream.hasOutputEnded() ? NO_ERROR : INTERNAL_ERROR);
    }
    if (channel.requests.abandonCall(() -> abandonedCalls--)) {
      abandonedCalls++;
    }
    // Netty takes a closed channel apart in a later task, and a busy loop can pile up thousands.
    closingChannels++;
    routes.holdings.addUnowned(StreamChannel.BYTES);
    connection.eventLoop().execute(this::channelIsGone);
  }

  private void channelIsGone() {
    closingChannels--;
    routes.holdings.addUnowned(-StreamChannel.BYTES);
  }

  int firstWindowBytes() {
    return firstWindowBytes;
  }

  void setFirstWindow(int bytes) throws Http2Exception {
    try {
      for (Http2Stream stream : open.values()) {
        stream.window.widen(bytes - firstWindowBytes);
      }
    } catch (Http2Exception e) {
      throw Http2Exception.connectionError(FLOW_CONTROL_ERROR, e, "a window is too large");
    }
    firstWindowBytes = bytes;
    resume();
  }

  /** Gives each blocked stream a turn. One that is blocked again goes to the end of the line. */
  void resume() {
    for (int left = blocked.size(); left > 0 && !blocked.isEmpty() && output.hasRoom(); left--) {
      boolean hadWindow = window.bytes() > 0;
      blocked.removeFirst().channel.resume();
      if (hadWindow && window.bytes() <= 0) {
        return;
      }
    }
  }

  /** The edge is stopping, and a stream of events would never end by itself. */
  void drain() {
    List.copyOf(open.values()).forEach(stream -> stream.channel.requests.drainStream());
  }

  void dropAll() {
    List.copyOf(open.values()).forEach(this::drop);
    closeSpares();
  }
}
