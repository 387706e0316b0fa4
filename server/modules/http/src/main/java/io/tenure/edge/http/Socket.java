package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONNECTION;
import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_EXTENSIONS;
import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_KEY;
import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_VERSION;
import static io.netty.handler.codec.http.HttpHeaderNames.UPGRADE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.tenure.edge.Answerable;
import io.tenure.edge.Code;
import io.tenure.edge.Event;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.edge.Subscriber;
import io.tenure.edge.View;
import io.tenure.edge.admission.WaitingCall;
import io.tenure.edge.metering.BacklogQueue;
import io.tenure.edge.metering.ConnectionPermit;
import io.tenure.edge.metering.Handlers;
import io.tenure.edge.metering.Holding;
import io.tenure.edge.metering.Holdings;
import io.tenure.edge.rooms.RoomMember;
import io.tenure.net.DirectSocket;
import io.tenure.wire.CallBody;
import io.tenure.wire.CallerInfo;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * One WebSocket. It is upgraded only once it has its seat, so most refusals are plain HTTP errors.
 * It speaks JSON; the protected methods let a subclass speak something else.
 */
public class Socket extends SimpleChannelInboundHandler<WebSocketFrame>
    implements Subscriber, Answerable, DirectSocket.Reader, Handlers.OfWebSocket {
  /** Roomy, so that a call which is somewhat too large gets an error instead of a close. */
  private static final int MAX_FRAME_BYTES = 4 * Inputs.MAX_BODY_BYTES;

  /** Beyond this a socket is not read, so that one client's burst is slowed and not refused. */
  private static final int MAX_UNANSWERED = 1024;

  /** The rest of a read goes down the pipeline, where a client has to take turns with others. */
  private static final int MOST_FRAMES_AT_ONCE = 8;

  /** A frame that only joins the calls that wait for admission costs an eighth as much. */
  private static final int MOST_WAITING_FRAMES_AT_ONCE = 64;

  /** Frames that lay unread for longer would pass for new, and run after their client has left. */
  private static final long LONGEST_PAUSE_MILLIS = 250;

  private static final String SUBPROTOCOLS =
      AccessControl.SUBPROTOCOL + "," + Packing.BINARY_SUBPROTOCOL;

  private static final WebSocketCloseStatus STOPPING =
      new WebSocketCloseStatus(
          WebSocketCloseStatus.SERVICE_RESTART.code(), "this edge stops; resume with ?after=");
  private static final WebSocketCloseStatus STRANDED =
      new WebSocketCloseStatus(
          WebSocketCloseStatus.TRY_AGAIN_LATER.code(),
          "this edge cannot reach the object; resume at another with ?after=");

  private static final WebSocketCloseStatus SILENT =
      new WebSocketCloseStatus(
          WebSocketCloseStatus.TRY_AGAIN_LATER.code(), "no ping was answered; resume with ?after=");

  private static final WebSocketCloseStatus EXPELLED =
      new WebSocketCloseStatus(4409, "the object has refused this socket");

  private final Channel channel;
  private final Holding holding;
  private final ConnectionPermit permit;
  private final Flusher flusher;
  private final CallBody.Writer bodyWriter;
  private final boolean wantsViews;
  private final ChannelFutureListener leaveOnClose = _ -> leave();
  private FullHttpRequest upgrade;
  private HttpConnection connection;
  private SocketWriter writer;
  private Packing packing = Packing.PLAIN;
  private SocketHeartbeat heartbeat;
  private SocketSession session;
  private RoomMember seat;
  private ByteString parameters;
  private Lane lane;
  private OptionalLong generation;

  /** Null unless the object has refused or closed this socket. */
  private Result expulsion;

  /** What is counted for the request, while the socket waits for its seat. */
  private int requestBytes;

  /** The number of the last view that it was sent, or 0. */
  private long lastView;

  /** It is open, has not been expelled, and its token has not expired. */
  private boolean isListening;

  private boolean wantsChanges;
  private int unanswered;
  private boolean hasLeft;

  /** Later frames are left unread meanwhile, since they are meant for the new token. */
  private boolean awaitsTokenCheck;

  /** Whether calls were waiting for admission when the last read ended. */
  private boolean wasWaiting;

  /** Whether they were when the read before it ended, too. */
  private boolean isPaused;

  private boolean isPauseTimed;
  private boolean isPausedByRoom;

  /** What the throttle was last told. */
  private boolean isRead = true;

  /**
   * Null until the client has to go to another edge. From then on calls are ignored, so all that go
   * unanswered are safe to send again.
   */
  private WebSocketCloseStatus dismissal;

  protected Socket(
      FullHttpRequest request, HttpConnection connection, Flusher flusher, boolean wantsViews)
      throws Refusal {
    if (!isUpgrade(request)) {
      throw Refusal.badRequest(
          request.headers().contains(SEC_WEBSOCKET_KEY)
              ? "this path takes a WebSocket, and the request is no upgrade to version 13. A proxy"
                  + " must pass on the headers Upgrade and Connection, over HTTP/1.1"
              : "this path takes a WebSocket; for a call, add /{method}");
    }
    this.upgrade =
        new DefaultFullHttpRequest(
            request.protocolVersion(),
            request.method(),
            request.uri(),
            Unpooled.EMPTY_BUFFER,
            request.headers(),
            EmptyHttpHeaders.INSTANCE,
            /* validateRequestLine= */ false);
    this.connection = connection;
    this.holding = connection.holding;
    this.channel = connection.context().channel();
    this.permit = ConnectionPermit.of(channel);
    this.flusher = flusher;
    this.bodyWriter = connection.routes.bodyWriter;
    this.wantsViews = wantsViews;
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
  }

  static boolean isUpgrade(HttpRequest request) {
    HttpHeaders headers = request.headers();
    return request.method().equals(HttpMethod.GET)
        && headers.containsValue(CONNECTION, HttpHeaderValues.UPGRADE, true)
        && headers.contains(UPGRADE, HttpHeaderValues.WEBSOCKET, true)
        && headers.contains(SEC_WEBSOCKET_VERSION, "13", false)
        && headers.contains(SEC_WEBSOCKET_KEY);
  }

  void admitted(SocketSession session) {
    this.session = session;
  }

  void seated(RoomMember seat) {
    this.seat = seat;
    channel.closeFuture().addListener(leaveOnClose);
    if (upgrade != null) {
      requestBytes = upgrade.uri().length() + parameters.size();
      for (Map.Entry<String, String> header : upgrade.headers()) {
        requestBytes += header.getKey().length() + header.getValue().length();
        requestBytes += Holding.HEADER_OVERHEAD_BYTES;
      }
      holding.keep(requestBytes);
      holding.report();
    }
  }

  /** Only admission needs the request, which may be large. */
  private void forgetRequest() {
    upgrade = null;
    parameters = Subscriber.super.parameters();
    holding.keep(-requestBytes);
    requestBytes = 0;
  }

  /** Later, because a write that fails can close the channel while the room is going round. */
  protected void leave() {
    if (!hasLeft) {
      hasLeft = true;
      forgetRequest();
      channel.eventLoop().execute(seat::leave);
    }
  }

  @Override
  public void joined(long number) {
    open(() -> greet(number));
  }

  private void open(Runnable firstWords) {
    ChannelPipeline pipeline = channel.pipeline();
    // A client that has just hung up has no request any more, and its room has yet to hear of that.
    HttpHeaders agreed = channel.isActive() ? negotiate() : EmptyHttpHeaders.INSTANCE;
    // Netty's own close frame would overtake the answers that the writer has gathered.
    WebSocketDecoderConfig decoding =
        WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(maxMessageBytes())
            .closeOnProtocolViolation(false)
            .allowExtensions(packing.deflates())
            .build();
    if (channel.isActive()) {
      // Bytes sent ahead of our answer go with the decoder. The handshake would read them as
      // frames,
      // and fail halfway if they closed the channel. It needs a codec, which it removes afterwards.
      pipeline.remove(RequestDecoder.class);
      pipeline.addAfter(pipeline.context(holding).name(), null, new HttpServerCodec());
      new WebSocketServerHandshaker13(upgrade.uri(), subprotocols(), decoding) {
        @Override
        protected WebSocketFrameDecoder newWebsocketDecoder() {
          return holding.metered(new FrameDecoder(decoding, holding.throttle));
        }
      }.handshake(channel, upgrade, agreed, channel.newPromise());
    }
    if (channel.isActive()) {
      pipeline.remove(connection);
      pipeline.addLast(new FrameAggregator(maxMessageBytes(), holding), this);
      if (packing.deflates()) {
        pipeline.addBefore(
            pipeline.context(this).name(),
            null,
            new FrameInflater(maxMessageBytes(), holding.throttle));
      }
      // Frames that came before the end of the input are still served.
      channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
      holding.taken();
      holding.throttle.chooseLineBy(() -> BacklogQueue.Line.MULTIPLEXING);
      holding.throttle.setWanted(true);
      ChannelHandlerContext encoder = pipeline.context(WebSocketFrameEncoder.class);
      String throttle = pipeline.context(holding.throttle).name();
      StartGate.forClientOf(upgrade.headers())
          .ifPresent(gate -> pipeline.addBefore(throttle, null, gate));
      holding.direct().bypass(holding, this);
      writer = new SocketWriter(encoder, flusher, holding, this::drained);
      heartbeat = new SocketHeartbeat(channel, writer, this::closeAsVanished);
      isListening = true;
      firstWords.run();
      session.begin(this::expired);
    }
    forgetRequest();
    connection = null;
  }

  /** Those on which it would agree, with commas between them, or null. */
  String subprotocols() {
    return SUBPROTOCOLS;
  }

  final RoomMember seat() {
    return seat;
  }

  final boolean isListening() {
    return isListening;
  }

  private void expired() {
    isListening = false;
    dismiss(SocketSession.EXPIRED);
  }

  /** Whether the client may ask for binary or compressed frames in place of plain JSON. */
  protected boolean offersPacking() {
    return true;
  }

  /** Chooses the packing, and returns the headers that tell the client. */
  private HttpHeaders negotiate() {
    HttpHeaders agreed = new DefaultHttpHeaders();
    if (offersPacking()) {
      Deflate.agreementWith(upgrade.headers())
          .ifPresent(it -> agreed.add(SEC_WEBSOCKET_EXTENSIONS, it));
      boolean takesBinary =
          "".equals(Inputs.subprotocol(upgrade.headers(), Packing.BINARY_SUBPROTOCOL));
      packing = Packing.of(takesBinary, /* deflates= */ !agreed.isEmpty());
    }
    return agreed;
  }

  /** The close frame is only for a client that was asleep, so nothing waits for its answer. */
  private void closeAsVanished() {
    writer.close(SILENT, SILENT.reasonText());
    leave();
    channel.close();
  }

  protected int maxMessageBytes() {
    return MAX_FRAME_BYTES;
  }

  protected void greet(long lastEvent) {
    write(Frames.hello(lastEvent, lane.generation(), wantsViews ? seat.id() : ""));
  }

  /** The client has read enough to be {@link #isReady ready} again. */
  protected void drained() {
    seat.resume();
  }

  public final String object() {
    return session.object;
  }

  /** Null if the connection closed before it was upgraded. */
  public final SocketWriter writer() {
    return writer;
  }

  /** A browser cannot read why an upgrade failed, so the object's own refusal comes as a frame. */
  @Override
  public void turnedAway(Result why) {
    open(() -> expelled(why));
  }

  @Override
  public void refused(Result why) {
    channel.closeFuture().removeListener(leaveOnClose);
    forgetRequest();
    session.end();
    channel.eventLoop().execute(() -> connection.respond(Responses.of(why)));
  }

  @Override
  public void event(Event event) {
    if (isListening) {
      deliver(event);
      hurryUnlessInCrowd();
    }
  }

  final void hurryUnlessInCrowd() {
    if (writer.waitsBehindCrowd() && seat.roomSize() <= Flusher.SOCKETS_PER_SLICE) {
      writer.hurry();
    }
  }

  protected void deliver(Event event) {
    if (event.json.size() <= Holdings.COPIED_BYTES && !packing.changes(event.json)) {
      writer.write(Frames.event(event));
    } else if (!writeIfRoom(Frames.event(event))) {
      writer.closeAsTooSlow();
    }
  }

  /** The generation is the one that the client says its last event is from. */
  void setHistory(Lane lane, OptionalLong generation) {
    this.lane = lane;
    this.generation = generation;
  }

  @Override
  public boolean resumesAnotherHistory() {
    return lane.isAnotherHistory(generation);
  }

  void setParameters(ByteString json) {
    parameters = json;
  }

  @Override
  public ByteString parameters() {
    return parameters;
  }

  @Override
  public ByteString connection(String id) {
    return upgrade == null
        ? Subscriber.super.connection(id)
        : Upgrade.describe(upgrade, this, id, channel, session.hasOwnCredential(upgrade));
  }

  @Override
  public CallerInfo caller() {
    return session.caller();
  }

  @Override
  public void message(ByteString json) {
    if (isListening && !writeIfRoom(Frames.message(json))) {
      writer.closeAsTooSlow();
    }
  }

  @Override
  public void missedMessages() {
    if (isListening) {
      write(Frames.missed());
    }
  }

  @Override
  public void expelled(Result why) {
    if (writer != null && expulsion == null) {
      expulsion = why;
      isListening = false;
      dismiss(EXPELLED);
    }
  }

  @Override
  public boolean wantsViews() {
    return wantsViews;
  }

  @Override
  public void view(View view) {
    if (isListening) {
      deliver(view);
      hurryUnlessInCrowd();
    }
  }

  protected void deliver(View view) {
    boolean hasViewBefore = lastView > 0 && view.number == lastView + 1;
    lastView = view.number;
    // If every peer has changed, the whole view is the shorter frame.
    boolean sendsChanges = wantsChanges && hasViewBefore && view.changed.size() < view.peers.size();
    if (!writeIfRoom(sendsChanges ? Frames.changes(view) : Frames.view(view))) {
      writer.closeAsTooSlow();
    }
  }

  @Override
  public void reset(long number) {
    write(Frames.reset(number));
  }

  @Override
  public void stranded() {
    if (writer != null) {
      dismiss(STRANDED);
    }
  }

  @Override
  public boolean isReady() {
    return writer != null && writer.isReady();
  }

  /** Returns false, and writes nothing, if the edge has no room. */
  private boolean writeIfRoom(OwedFrame.Json frame) {
    return packing.changes(frame.value) ? packing.write(writer, frame) : writer.writeIfRoom(frame);
  }

  private void write(OwedFrame frame) {
    if (writer != null) {
      writer.writeAnySize(frame);
    }
  }

  @Override
  public final boolean isBetweenMessages() {
    return channel.pipeline().get(FrameDecoder.class).isBetweenFrames()
        && channel.pipeline().get(FrameAggregator.class).isBetweenMessages();
  }

  @Override
  public final boolean wantsMessage() {
    return isRead && !writer.isClosing();
  }

  @Override
  public final void readWhole(ByteBuf bytes) {
    for (int i = 0; i < framesAtOnce() && wantsMessage(); i++) {
      WebSocketFrame frame = WholeFrames.parse(bytes);
      if (frame == null) {
        return;
      }
      try {
        serve(frame);
      } finally {
        WholeFrames.release(frame);
      }
      if (!bytes.isReadable()) {
        endRead();
        return;
      }
    }
  }

  private int framesAtOnce() {
    return seat.isWaiting() ? MOST_WAITING_FRAMES_AT_ONCE : MOST_FRAMES_AT_ONCE;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    serve(frame);
  }

  private void serve(WebSocketFrame frame) {
    switch (frame) {
      case CloseWebSocketFrame _ when writer.isClosing() -> channel.close();
      case CloseWebSocketFrame _ -> answerClose(ByteBufUtil.getBytes(frame.content()));
      case WebSocketFrame _ when writer.isClosing() || dismissal != null -> {}
      case TextWebSocketFrame _ when seat.isWaiting() && waitUnparsed(frame.content()) -> {}
      case TextWebSocketFrame _ -> receive(frame.content(), session.caller());
      case PingWebSocketFrame _ -> writer.pong(ByteBufUtil.getBytes(frame.content()));
      case PongWebSocketFrame _ -> {}
      default -> receiveBinary(ByteBufUtil.getBytes(frame.content()));
    }
  }

  /** The client has begun to close, and its code and reason are repeated to it. */
  protected void answerClose(byte[] payload) {
    writer.closeNow(new CloseWebSocketFrame(true, 0, Unpooled.wrappedBuffer(payload)));
  }

  /** Whether the client's frames are being ignored, because it has to go to another edge. */
  protected final boolean isDismissed() {
    return dismissal != null;
  }

  protected void receiveBinary(byte[] bytes) {
    var frame = new CallFrame();
    try {
      frame.readBinary(bytes);
      session.takeFromRate();
      call(frame, session.caller());
    } catch (Refusal refusal) {
      answer(frame.id, refusal.result());
    }
  }

  /** Under a flood most frames are refused, and parsing them would be most of what they cost. */
  boolean waitUnparsed(ByteBuf text) {
    CallId id = CallFrame.leadingId(text);
    if (id != null) {
      countUnanswered(1);
      seat.addWaiting(new UnparsedCall(id, ByteBufUtil.getBytes(text)));
    }
    return id != null;
  }

  private final class UnparsedCall implements WaitingCall {
    private final CallId id;
    private final byte[] text;

    /** An "auth" frame that comes later does not wait, and must not apply to this call. */
    private final CallerInfo caller = session.caller();

    UnparsedCall(CallId id, byte[] text) {
      this.id = id;
      this.text = text;
    }

    @Override
    public int bytes() {
      return text.length;
    }

    @Override
    public void proceed() {
      if (!hasLeft) {
        receive(Unpooled.wrappedBuffer(text), caller);
      }
      countUnanswered(-1);
    }

    @Override
    public void refuse() {
      writer.writeConstant(Frames.error(id, Result.SHED));
      writer.hurry();
      countUnanswered(-1);
    }
  }

  /**
   * The caller is the one that the socket spoke for when the frame arrived. The text must not be
   * kept.
   */
  protected void receive(ByteBuf text, CallerInfo caller) {
    var frame = new CallFrame();
    try {
      frame.read(text);
      if (!frame.isPing() && !frame.asksForChanges()) {
        session.takeFromRate();
      }
    } catch (Refusal refusal) {
      answer(frame.id, refusal.result());
      return;
    }
    if (frame.isAuth()) {
      checkTokenInTurn(frame.id, frame.newToken);
    } else if (frame.isPing()) {
      write(Frames.pong());
    } else if (frame.asksForChanges() && wantsViews) {
      wantsChanges = true;
    } else if (frame.presence == null && !frame.asksForChanges()) {
      call(frame, caller);
    } else if (wantsViews) {
      seat.present(frame.presence);
    } else {
      answer(
          frame.id,
          Result.refusal(Code.BAD_REQUEST, "for presence, open the socket with ?presence"));
    }
  }

  /** A check that waits keeps nothing of its frame but these two, and they are counted. */
  private void checkTokenInTurn(CallId id, String token) {
    long bytes = token == null ? 0 : (long) Character.BYTES * (id.length() + token.length());
    Runnable check =
        () -> {
          holding.keep(-bytes);
          refreshToken(id, token);
        };
    awaitsTokenCheck = session.postponesCheckOf(token, check);
    if (awaitsTokenCheck) {
      readIfAllowed();
      holding.keep(bytes);
      holding.report();
    } else {
      refreshToken(id, token);
    }
  }

  private void refreshToken(CallId id, String token) {
    try {
      answer(id, session.refresh(token));
    } catch (Refusal refusal) {
      answer(id, refusal.result());
    }
    awaitsTokenCheck = false;
    readIfAllowed();
  }

  private void call(CallFrame frame, CallerInfo caller) {
    countUnanswered(1);
    CallId id = frame.id;
    seat.call(
        bodyWriter.method(frame.method).key(frame.key).arguments(frame.arguments),
        frame.bytesArgument,
        caller,
        frame.traceparent,
        id.text() == null ? this : new CallWithTextId(id),
        id.number());
  }

  @Override
  public final void answer(long id, Result result) {
    answerCall(CallId.of(id), result);
  }

  @Override
  public final boolean isGone() {
    return hasLeft;
  }

  private final class CallWithTextId implements Answerable {
    private final CallId id;

    CallWithTextId(CallId id) {
      this.id = id;
    }

    @Override
    public void answer(long tag, Result result) {
      answerCall(id, result);
    }

    @Override
    public boolean isGone() {
      return hasLeft;
    }
  }

  private void answerCall(CallId id, Result result) {
    answer(id, result);
    countUnanswered(-1);
  }

  /** Makes a call that has no frame, and so no key, of its own. */
  protected final void call(String method, ByteString arguments, Consumer<Result> then) {
    countUnanswered(1);
    seat.call(
        method,
        arguments,
        "",
        session.caller(),
        result -> {
          then.accept(result);
          countUnanswered(-1);
        });
  }

  /** Presence is only a hint, so what is over the caller's rate is dropped. */
  protected final void present(ByteString json) {
    try {
      takeFromRate();
      seat.present(json);
    } catch (Refusal _) {
      // The next change, or the client's periodic renewal, takes its place.
    }
  }

  protected final void takeFromRate() throws Refusal {
    session.takeFromRate();
  }

  public final void countUnanswered(int change) {
    unanswered += change;
    permit.addHolders(change);
    readIfAllowed();
    closeIfDismissed();
  }

  @Override
  public void countReferences(int change) {
    permit.addHolders(change);
  }

  private void dismiss(WebSocketCloseStatus why) {
    dismissal = why;
    closeIfDismissed();
  }

  private void closeIfDismissed() {
    if (dismissal != null && unanswered == 0) {
      if (expulsion != null) {
        write(Frames.refused(expulsion));
      }
      writer.close(dismissal, dismissal.reasonText());
      // A client may ignore the close frame for a minute, and must not stay in the room meanwhile.
      leave();
    }
  }

  /**
   * A socket that goes on sending while its calls wait is left unread for a while, so that what
   * gathers meanwhile costs one read, and not one for each call.
   */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    endRead();
  }

  private void endRead() {
    if (heartbeat != null) {
      heartbeat.heard();
    }
    isPaused = wasWaiting;
    wasWaiting = seat.isWaiting();
    readIfAllowed();
    if (isPaused && !isPauseTimed) {
      isPauseTimed = true;
      channel.eventLoop().schedule(this::endPause, LONGEST_PAUSE_MILLIS, MILLISECONDS);
    }
    seat.countRead();
  }

  private void endPause() {
    isPauseTimed = false;
    isPaused = false;
    readIfAllowed();
  }

  @Override
  public void pauseInput(boolean isPaused) {
    isPausedByRoom = isPaused;
    if (writer != null) {
      readIfAllowed();
    }
  }

  private void readIfAllowed() {
    wasWaiting &= seat.isWaiting();
    isPaused &= wasWaiting;
    boolean isAllowed =
        !isPaused && !isPausedByRoom && !awaitsTokenCheck && unanswered < MAX_UNANSWERED;
    if (isAllowed != isRead) {
      isRead = isAllowed;
      holding.throttle.setWanted(isAllowed);
    }
  }

  private void answer(CallId id, Result result) {
    if (result.code() != Code.OK) {
      write(Frames.error(id, result));
    } else if (!writeIfRoom(Frames.result(id, result.value()))) {
      write(Frames.error(id, result.undeliverable()));
    }
    writer.hurry();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof Holding.Shed) {
      writer.abandon();
    } else if (event instanceof ChannelInputShutdownEvent) {
      context.close();
    } else if (event instanceof ConnectionDrainer.Bell) {
      dismiss(STOPPING);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof TooLongFrameException) {
      writer.close(
          WebSocketCloseStatus.MESSAGE_TOO_BIG,
          this instanceof RawSocket
              ? "a message is at most 1 MiB"
              : "a call's arguments are at most 1 MiB");
    } else if (cause instanceof CorruptedWebSocketFrameException corrupt && !writer.isClosing()) {
      writer.closeNow(new CloseWebSocketFrame(corrupt.closeStatus()));
    } else {
      HttpConnection.close(context, cause);
    }
  }
}
