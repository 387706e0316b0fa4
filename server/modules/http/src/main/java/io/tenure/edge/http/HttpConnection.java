package io.tenure.edge.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.tenure.edge.Answerable;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.edge.http.EncodedResponse.Ending;
import io.tenure.edge.metering.Handlers;
import io.tenure.edge.metering.Holding;
import io.tenure.edge.metering.Holdings;
import io.tenure.edge.metering.ReadThrottle;
import io.tenure.loop.Fatal;
import io.tenure.net.DirectSocket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. Its requests are served one at a time, in the order sent. While one
 * waits for its turn, no further one is decoded.
 */
public final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest>
    implements DirectSocket.Reader, Handlers.OfRequests {
  private static final Logger log = LoggerFactory.getLogger(HttpConnection.class);

  /**
   * Closing an idle connection races with the client's next request, and saying so in a response
   * does not. So one that is in use gets half a second to send another.
   */
  static final int BELLS_BEFORE_CLOSING = 500 / ConnectionDrainer.BELL_MILLIS;

  final Client share;
  final Routes routes;
  public final Holding holding;

  /** Null unless some request waits, so that an ordinary one does not have to fetch a queue. */
  private ArrayDeque<FullHttpRequest> waiting;

  private ChannelHandlerContext context;
  private Channel channel;
  private DirectSocket direct;

  /** Null if the connection has no timeouts. */
  private ConnectionTimeouts.Guard idleness;

  private boolean busy;
  private boolean serving;
  private boolean closing;
  private boolean inputEnded;
  private Ending ending;
  private boolean wantsBody;
  private boolean isReconnection;
  private String moreHeaders = "";
  private int bells;
  private boolean awaitsTokenCheck;
  private Runnable whenAllAnswered;
  private Expectation expected;

  /** The response that waits for the loop's flush, or null. */
  private EncodedResponse owed;

  /** Null unless the response that is being given has a body that comes later. */
  private StreamedResponse stream;

  HttpConnection(Routes routes, Holding holding) {
    this(routes, holding, new Client());
  }

  HttpConnection(Routes routes, Holding holding, Client share) {
    super(false);
    this.share = share;
    this.holding = holding;
    this.routes = routes;
  }

  @Override
  public ChannelHandlerContext context() {
    return context;
  }

  Channel channel() {
    return channel;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
    channel = context.channel();
    direct = holding.direct();
    direct.bypass(holding, this);
  }

  /** The guard does not see the requests that pass the pipeline. */
  void reportUseTo(ConnectionTimeouts.Guard guard) {
    idleness = guard;
  }

  @Override
  public boolean isBetweenMessages() {
    RequestDecoder decoder = context.pipeline().get(RequestDecoder.class);
    return decoder != null && decoder.isBetweenRequests();
  }

  @Override
  public boolean wantsMessage() {
    return !busy && !closing && waiting == null && direct.mayWrite();
  }

  @Override
  public void readWhole(ByteBuf bytes) {
    int start = bytes.readerIndex();
    if (!serveIfWhole(bytes)) {
      bytes.readerIndex(start);
    }
  }

  private boolean serveIfWhole(ByteBuf bytes) {
    FullHttpRequest request = WholeRequests.parse(context, bytes);
    if (request == null) {
      return false;
    }
    if (idleness != null) {
      idleness.used();
    }
    if (routes.hasUncheckedToken(request)) {
      // It may have to wait for its check, and only the pipeline counts what waits.
      request.release();
      return false;
    }
    serve(request);
    return true;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (closing) {
      request.release();
      holding.taken();
    } else {
      waiting = waiting == null ? new ArrayDeque<>(1) : waiting;
      waiting.add(request);
      serveWaiting();
    }
  }

  private FullHttpRequest takeWaiting() {
    FullHttpRequest request = waiting.remove();
    waiting = waiting.isEmpty() ? null : waiting;
    holding.taken();
    return request;
  }

  private void serveWaiting() {
    if (serving) {
      return;
    }
    serving = true;
    while (!busy && waiting != null && context.channel().isWritable()) {
      FullHttpRequest request = waiting.element();
      if (request.decoderResult().isFailure()
          || !routes.hasUncheckedToken(request)
          || routes.crypto.tryNow()) {
        serve(takeWaiting());
      } else if (routes.crypto.isFullFor(context.channel())) {
        var refusal = new Refusal(Code.OVERLOADED, "too many new tokens wait for their check");
        request.setDecoderResult(DecoderResult.failure(refusal));
        serve(takeWaiting());
      } else {
        busy = true;
        awaitsTokenCheck = true;
        routes.crypto.add(context.channel(), this::serveInTurn);
      }
    }
    serving = false;
    // A client that sends ahead, or does not read, is slowed down rather than buffered.
    if (waiting != null || !direct.hasIdlePipeline()) {
      holding.throttle.setWanted(waiting == null);
    }
    closeIfDone();
    notifyIfAllAnswered();
  }

  private void serveInTurn() {
    awaitsTokenCheck = false;
    if (waiting != null) {
      serving = true;
      serve(takeWaiting());
      serving = false;
      serveWaiting();
    }
  }

  private void serve(FullHttpRequest request) {
    busy = true;
    ending = endingFor(request);
    wantsBody = !request.method().equals(HttpMethod.HEAD);
    isReconnection = Reconnections.isOne(request);
    moreHeaders = routes.origins.corsHeaders(request).concat(Proxies.headersFor(request));
    try {
      if (request.decoderResult().cause() instanceof Refusal refusal) {
        throw refusal;
      }
      if (request.decoderResult().isFailure()) {
        ending = Ending.CLOSE;
        throw Refusal.badRequest("malformed HTTP: " + request.decoderResult().cause().getMessage());
      }
      routes.serve(request, this);
    } catch (Refusal refusal) {
      respond(responseTo(refusal.result()));
    } finally {
      request.release();
    }
  }

  private EncodedResponse responseTo(Result result) {
    return isReconnection ? Reconnections.responseTo(result) : Responses.of(result);
  }

  private static Ending endingFor(FullHttpRequest request) {
    if (!HttpUtil.isKeepAlive(request)) {
      return Ending.CLOSE;
    }
    return request.protocolVersion().isKeepAliveDefault() ? Ending.PLAIN : Ending.KEEP_ALIVE;
  }

  /**
   * Returns what takes the result of the request that is being served. A call can outlast its
   * connection by seconds, and does not keep it in memory.
   */
  Answerable expectAnswer() {
    return expectAnswer(this::answer);
  }

  /** The same, for a route that makes the response itself. */
  Answerable expectAnswer(Consumer<Result> responder) {
    expected = new Expectation(responder);
    expected.isGone = inputEnded;
    return expected;
  }

  private static final class Expectation implements Answerable {
    /** Null once the result has come. */
    private Consumer<Result> responder;

    /** TCP does not tell whether a client has closed one side or both, so either counts. */
    private boolean isGone;

    Expectation(Consumer<Result> responder) {
      this.responder = responder;
    }

    @Override
    public void answer(long tag, Result result) {
      Consumer<Result> taker = responder;
      responder = null;
      taker.accept(result);
    }

    @Override
    public boolean isGone() {
      return isGone;
    }
  }

  /** The client has gone. Returns whether a call is still out, and then {@code ended} is run. */
  boolean abandonCall(Runnable ended) {
    boolean isOut = expected != null && expected.responder != null;
    if (isOut) {
      expected.responder = _ -> ended.run();
      expected.isGone = true;
    }
    expected = null;
    return isOut;
  }

  void answer(Result result) {
    answer(result, responseTo(result));
  }

  /** Answers a call with this response, unless the edge has no room for that. */
  void answer(Result result, EncodedResponse response) {
    ByteString value = response.body();
    if (result.code() == Code.OK && value.size() > Holdings.COPIED_BYTES && wantsBody) {
      sendLarge(result, response);
    } else if (direct.mayWrite()) {
      owed = response;
      routes.flusher.add(this);
    } else {
      respond(response);
    }
  }

  private void sendLarge(Result result, EncodedResponse response) {
    ByteString value = response.body();
    ByteBuf body = context.channel().isActive() ? holding.borrow(value) : null;
    if (body == null) {
      respond(Responses.of(result.undeliverable()));
    } else {
      settleEnding();
      context.write(
          response.encode(context.alloc(), moreHeaders, ending, /* withBody= */ false),
          context.voidPromise());
      send(body, _ -> holding.giveBack(value));
    }
  }

  /** This may serve a request that was sent ahead. A failure must not stop the loop's flusher. */
  void flush() {
    EncodedResponse response = owed;
    owed = null;
    try {
      respond(response);
    } catch (Throwable failure) {
      close(context, failure);
    }
  }

  void respond(EncodedResponse response) {
    settleEnding();
    int bytes = response.size(moreHeaders, ending, wantsBody);
    ByteBuffer out = ending == Ending.CLOSE ? null : direct.beginWrite(bytes);
    if (out == null) {
      holding.addUnsent(bytes);
      send(
          response.encode(context.alloc(), moreHeaders, ending, wantsBody),
          _ -> holding.addUnsent(-bytes));
      return;
    }
    response.copyTo(out, moreHeaders, ending, wantsBody);
    ChannelFuture rest = direct.send(context);
    if (rest != null) {
      holding.addUnsent(bytes);
      rest.addListener(_ -> holding.addUnsent(-bytes));
      holding.report();
    }
    carryOn();
  }

  /** Answers the request with exactly these bytes, and serves no further one. */
  public void sendAndClose(ByteBuf bytes) {
    ending = Ending.CLOSE;
    send(bytes, _ -> {});
  }

  boolean wantsBody() {
    return wantsBody;
  }

  void closeAfterResponse() {
    ending = Ending.CLOSE;
  }

  /** With null, that response no longer needs to hear of the connection. */
  void streams(StreamedResponse response) {
    stream = response;
    if (stream != null && inputEnded) {
      stream.breakOff();
    }
  }

  /** The edge is stopping, and a stream of events would never end by itself. */
  void drainStream() {
    if (stream != null) {
      stream.drain();
    }
  }

  ByteBuf headOf(EncodedResponse streamed) {
    settleEnding();
    return streamed.encode(context.alloc(), moreHeaders, ending, /* withBody= */ false);
  }

  /** Sends the last bytes of a response that was begun with {@link #headOf}. */
  void endStream(ByteBuf last, ChannelFutureListener whenSent) {
    settleEnding();
    send(last, whenSent);
  }

  private void settleEnding() {
    if (bells > 0) {
      ending = Ending.CLOSE;
    }
  }

  private void send(ByteBuf last, ChannelFutureListener whenSent) {
    if (ending != Ending.CLOSE) {
      context.writeAndFlush(last).addListener(whenSent);
      holding.report();
      carryOn();
    } else {
      closing = true;
      dropWaiting();
      context.writeAndFlush(last).addListener(whenSent).addListener(_ -> closeGently());
      holding.report();
      notifyLater();
    }
  }

  private void carryOn() {
    busy = false;
    serveWaiting();
  }

  /**
   * Closing while the client is still sending would reset the connection, and lose the response.
   */
  private void closeGently() {
    if (inputEnded || !(context.channel() instanceof DuplexChannel channel)) {
      context.close();
      return;
    }
    channel.shutdownOutput();
    holding.throttle.setWanted(true);
    if (channel.isActive()) {
      channel.pipeline().addFirst(new LingeringClose());
    }
  }

  /**
   * A client may close its side as soon as it has sent its requests, and still want the answers.
   */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      if (expected != null) {
        expected.isGone = true;
      }
      streams(stream);
      closeIfDone();
    } else if (event instanceof ConnectionDrainer.Bell && stream != null) {
      bells++;
      drainStream();
    } else if (event instanceof ReadThrottle.BacklogEnded) {
      notifyIfAllAnswered();
    } else if (event instanceof ConnectionDrainer.Bell
        && ++bells > BELLS_BEFORE_CLOSING
        && isIdle()) {
      context.close();
    }
  }

  @Override
  public boolean awaitsAnswer() {
    return busy && !closing;
  }

  @Override
  public boolean awaitsTokenCheck() {
    return awaitsTokenCheck;
  }

  @Override
  public boolean notifyWhenAllAnswered(Runnable task) {
    boolean owesAnswer = owesAnswer();
    whenAllAnswered = owesAnswer ? task : null;
    return owesAnswer;
  }

  private boolean owesAnswer() {
    return !closing && (busy || waiting != null || holding.throttle.hasBacklog());
  }

  private void notifyLater() {
    if (whenAllAnswered != null) {
      context.channel().eventLoop().execute(whenAllAnswered);
      whenAllAnswered = null;
    }
  }

  private void notifyIfAllAnswered() {
    if (whenAllAnswered != null && !owesAnswer()) {
      notifyLater();
    }
  }

  private boolean isIdle() {
    return !busy && waiting == null && holding.isIdle();
  }

  private void closeIfDone() {
    if (inputEnded && waiting == null && (!busy || closing)) {
      context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    serveWaiting();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    direct.bypass(holding, null);
    dropWaiting();
    abandonCall(() -> {});
    notifyLater();
  }

  private void dropWaiting() {
    if (waiting != null) {
      waiting.forEach(FullHttpRequest::release);
      waiting = null;
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(context, cause);
  }

  /** A client that goes away or talks nonsense is not news. */
  static void close(ChannelHandlerContext context, Throwable cause) {
    Fatal.ifOutOfHeap(cause);
    if (!(cause instanceof IOException
        || cause instanceof DecoderException
        || cause instanceof PrematureChannelClosureException)) {
      log.error("Closing the connection from {}", context.channel().remoteAddress(), cause);
    }
    context.close();
  }
}
