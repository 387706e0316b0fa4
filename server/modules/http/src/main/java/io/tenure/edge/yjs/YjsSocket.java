package io.tenure.edge.yjs;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.tenure.edge.Code;
import io.tenure.edge.Event;
import io.tenure.edge.Result;
import io.tenure.edge.View;
import io.tenure.edge.http.Flusher;
import io.tenure.edge.http.HttpConnection;
import io.tenure.edge.http.Refusal;
import io.tenure.edge.http.Responses;
import io.tenure.edge.http.Socket;
import io.tenure.edge.http.SocketWriter;
import io.tenure.edge.metering.Holding;
import io.tenure.edge.metering.Holdings;
import io.tenure.payload.YjsCalls;
import io.tenure.wire.CallerInfo;
import io.tenure.yjs.Awareness;
import io.tenure.yjs.MalformedException;
import io.tenure.yjs.Messages;
import io.tenure.yjs.Yjs;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A socket that speaks the y-websocket protocol, on behalf of a {@link Yjs} document. A client's
 * updates become calls, the object's events become updates, and awareness becomes presence.
 *
 * <p>The protocol has no acknowledgements and no errors. So whenever an update cannot be saved or
 * delivered, the socket is closed. The client then connects again, and the handshake finds out what
 * either side lacks. That is why no update is ever lost without anybody noticing. A client's own
 * close is confirmed only once its updates are saved.
 *
 * <p>A client must never apply a part of an update as if it were whole. {@link YjsUpload} and
 * {@link YjsDownload} see to that, each for its direction.
 */
final class YjsSocket extends Socket {
  /**
   * Each update during the handshake takes a call, and the answer brings all further ones in one.
   */
  private static final int MOST_EARLY_UPDATES = 16;

  /** A larger one may be a cached copy of the room, of which the answer brings only the news. */
  private static final int MOST_BYTES_OF_EARLY_UPDATE = 4 << 10;

  /** A client gives up on a socket that has been silent for 30 s. */
  private static final int KEEP_ALIVE_SECONDS = 10;

  /** After a failover, the first views lack those whose edges have not reported yet. */
  private static final int ABSENCE_SECONDS = 2;

  /** How many keep-alives a client that edits may leave the handshake unanswered for. */
  private static final int MOST_UNANSWERED_KEEP_ALIVES = 6;

  private static final String ONLY_READS = "the token may only read this object";

  private final Channel channel;
  private final Holding holding;
  private final YjsUpload upload;
  private final YjsDownload download;
  private final Awareness awareness = new Awareness();
  private Map<String, ByteString> latestView = Map.of();

  private boolean hasBegunHandshake;

  /** Its document was empty when it began the handshake, so it has made no edit offline. */
  private boolean beganEmpty;

  private int earlyUpdates;
  private int earlyCopies;

  /** Until it has, it is shown nobody, so that the first state which it sends must be its own. */
  private boolean hasAnsweredHandshake;

  private boolean isAwaitingAbsence;

  /** An update came during the handshake, and is saved only if the client answers that. */
  private boolean owesAnswer;

  private boolean isCheckingFollower;

  private int unansweredKeepAlives;
  private long openedNanos;

  /** The connection and both directions are spared together. */
  final Holdings.Job job = this::isOnSchedule;

  /** It has been refused for good, and is told so after a pause. */
  private boolean isRefused;

  private boolean isExpelled;

  YjsSocket(FullHttpRequest request, HttpConnection connection, Flusher flusher, YjsLoadQueue loads)
      throws Refusal {
    super(request, connection, flusher, /* wantsViews= */ true);
    this.channel = connection.context().channel();
    this.holding = connection.holding;
    this.openedNanos = channel.eventLoop().ticker().nanoTime();
    this.upload = new YjsUpload(this, channel.eventLoop(), loads.holdings);
    this.download = new YjsDownload(this, channel.eventLoop(), loads);
    holding.serve(job);
  }

  private boolean isOnSchedule() {
    return holding.isReceivingSteadily() || upload.isSavingLargeUpdate() || download.isOnSchedule();
  }

  @Override
  protected boolean offersPacking() {
    return false;
  }

  /** One message brings all that a client has edited while it was offline. */
  @Override
  protected int maxMessageBytes() {
    return caller().getReadOnly() ? super.maxMessageBytes() : Yjs.MAX_MESSAGE_BYTES;
  }

  @Override
  protected void greet(long lastEvent) {
    openedNanos = channel.eventLoop().ticker().nanoTime();
    var keepAlive =
        channel
            .eventLoop()
            .scheduleAtFixedRate(this::keepAlive, KEEP_ALIVE_SECONDS, KEEP_ALIVE_SECONDS, SECONDS);
    channel.closeFuture().addListener(_ -> keepAlive.cancel(false));
  }

  private void keepAlive() {
    boolean isSilent = owesAnswer && download.isLive() && !holding.isReading();
    if (isSilent && ++unansweredKeepAlives > MOST_UNANSWERED_KEEP_ALIVES) {
      close(Code.UNAVAILABLE, "updates are saved only once the handshake has been answered");
    } else if (!download.isInMidMessage()) {
      send(Messages.KEEP_ALIVE);
    }
  }

  @Override
  protected void leave() {
    channel.eventLoop().execute(download::end);
    upload.whenIdle(super::leave);
  }

  @Override
  protected void answerClose(byte[] payload) {
    if (!channel.isActive()) {
      // It is leaving once the upload is idle, and that step must not be replaced.
      return;
    }
    upload.whenIdle(
        () -> {
          if (writer().isClosing()) {
            channel.close();
          } else if (owesAnswer || mayHaveOfflineEdits() || isDismissed() || isRefused) {
            var status = WebSocketCloseStatus.TRY_AGAIN_LATER;
            writer().closeNow(new CloseWebSocketFrame(status, "updates may not have been saved"));
          } else {
            super.answerClose(payload);
          }
        });
  }

  private boolean mayHaveOfflineEdits() {
    return hasBegunHandshake && !hasAnsweredHandshake && !beganEmpty && !caller().getReadOnly();
  }

  @Override
  protected void receive(ByteBuf text, CallerInfo caller) {
    close(Code.BAD_REQUEST, "frames are binary here");
  }

  @Override
  protected void receiveBinary(byte[] bytes) {
    if (isRefused) {
      return;
    }
    try {
      Messages.Message message = Messages.parse(UnsafeByteOperations.unsafeWrap(bytes));
      if (message.kind() != Messages.Kind.AWARENESS) {
        takeFromRate();
      }
      switch (message.kind()) {
        case STATE -> beginHandshake(message.body());
        case MISSING_UPDATES -> {
          hasAnsweredHandshake = true;
          owesAnswer = false;
          save(message.body(), /* isHandshake= */ true);
          showPeers();
        }
        case UPDATE -> save(message.body(), /* isHandshake= */ false);
        case AWARENESS -> awareness.received(message.body()).ifPresent(this::present);
        case OTHER -> {}
      }
    } catch (MalformedException e) {
      close(Code.BAD_REQUEST, e.getMessage());
    } catch (Refusal refusal) {
      close(refusal.result());
    }
  }

  private void beginHandshake(ByteString state) throws Refusal {
    if (state.size() > Yjs.MAX_PART_BYTES) {
      throw new Refusal(Code.TOO_LARGE, "a state vector is at most 750 KiB");
    }
    beganEmpty |= !hasBegunHandshake && Messages.isEmptyState(state);
    hasBegunHandshake = true;
    download.answerHandshake(state);
  }

  private void save(ByteString update, boolean isHandshake) throws Refusal {
    if (caller().getReadOnly()) {
      // Yjs sends deletions that nobody asked for: all that it knows of in the handshake, and spare
      // format marks that it has tidied away. So only an insertion shows that a follower has
      // edited.
      if (Messages.insertsAnything(update)) {
        checkFollower(update, isHandshake);
      }
    } else if (!hasBegunHandshake || hasAnsweredHandshake) {
      upload.add(update, isHandshake);
    } else if (beganEmpty
        && !owesAnswer
        && earlyUpdates < MOST_EARLY_UPDATES
        && update.size() <= MOST_BYTES_OF_EARLY_UPDATE) {
      earlyUpdates++;
      upload.addDuringHandshake(update);
    } else {
      // It may follow edits that were made offline. The answer will bring those, and this too.
      owesAnswer = true;
      if (update.size() > MOST_BYTES_OF_EARLY_UPDATE && ++earlyCopies <= MOST_EARLY_UPDATES) {
        upload.checkDuringHandshake(update);
      }
    }
  }

  /**
   * A handshake's answer repeats all that lies beyond a gap in the document, and an update before
   * it may be a cached copy of the room. So only the room can tell whether either is the follower's
   * own. Nothing of it is saved, so one question at a time will do.
   */
  private void checkFollower(ByteString update, boolean isHandshake) throws Refusal {
    if (!isHandshake && hasAnsweredHandshake) {
      throw new Refusal(Code.FORBIDDEN, ONLY_READS);
    }
    boolean willComeInAnswer = hasBegunHandshake && !hasAnsweredHandshake;
    if (willComeInAnswer || isCheckingFollower) {
      return;
    }
    if (update.size() > Yjs.MAX_PART_BYTES) {
      throw new Refusal(Code.FORBIDDEN, ONLY_READS);
    }
    isCheckingFollower = true;
    call(
        "lacks",
        Map.of("update", update.toByteArray()),
        result -> {
          isCheckingFollower = false;
          if (result.code() != Code.OK) {
            close(result);
          } else if (result.value().toStringUtf8().equals("true")) {
            close(Code.FORBIDDEN, ONLY_READS);
          }
        });
  }

  /** Whether the room is of an application's type, and not of the built-in one. */
  boolean isOwnRoom() {
    return !object().startsWith(Yjs.TYPE + "/");
  }

  void restsOn(Long life) {
    upload.restsOn(life);
  }

  /** The result is passed on later, because the room is then in the middle of answering. */
  void call(String method, Map<String, ?> arguments, Consumer<Result> then) {
    ByteString json = UnsafeByteOperations.unsafeWrap(Responses.JSON.writeValueAsBytes(arguments));
    String named = isOwnRoom() ? YjsCalls.of(method) : method;
    call(named, json, result -> channel.eventLoop().execute(() -> then.accept(result)));
  }

  @Override
  protected void drained() {
    download.sendMore();
    super.drained();
  }

  @Override
  protected void deliver(Event event) {
    download.deliver(event);
  }

  @Override
  public void reset(long number) {
    if (writer() != null) {
      close(Code.UNAVAILABLE, "updates were missed");
    }
  }

  /**
   * Its further edits would rest on what is gone, and its further pages would be of another
   * document. It is not asked to connect again, since that would undo the deletion.
   */
  @Override
  public void deleted() {
    if (writer() != null) {
      upload.fail(Result.refusal(Code.NOT_FOUND, "the document was deleted"));
    }
  }

  /** The protocol has no place for what an application's room sends to particular sockets. */
  @Override
  public void message(ByteString json) {}

  @Override
  public void missedMessages() {}

  /** An application's room has refused the socket, or closed it. */
  @Override
  public void expelled(Result why) {
    if (writer() != null) {
      isExpelled = true;
      boolean isRoomsWord = why.code() == Code.REJECTED;
      upload.fail(isRoomsWord ? Result.refusal(Code.FORBIDDEN, why.explanation().detail()) : why);
      leave();
    }
  }

  @Override
  protected void deliver(View view) {
    latestView = view.peers;
    showPeers();
  }

  void showPeers() {
    if (!hasAnsweredHandshake || isRefused || download.isInMidMessage()) {
      return;
    }
    awareness.show(latestView).ifPresent(this::sendAwareness);
    awareness.takeRenewal().ifPresent(this::sendAwareness);
    if (awareness.missesSomebody() && !isAwaitingAbsence) {
      isAwaitingAbsence = true;
      channel.eventLoop().schedule(this::dropAbsentPeers, ABSENCE_SECONDS, SECONDS);
    }
  }

  private void dropAbsentPeers() {
    isAwaitingAbsence = false;
    if (!download.isInMidMessage()) {
      awareness.dropMissing().ifPresent(this::sendAwareness);
    }
  }

  private void sendAwareness(ByteString states) {
    send(Messages.of(Messages.Kind.AWARENESS, states));
  }

  void send(ByteString message) {
    writer().writeAnySize(SocketWriter.binaryFrame(message));
  }

  void close(Result failure) {
    Result.Explanation why = failure.explanation();
    if (Yjs.DELETED.equals(why.objectsCode())) {
      close(Code.NOT_FOUND, why.detail());
      return;
    }
    if (failure.code() == Code.UNKNOWN_TYPE || failure.code() == Code.UNKNOWN_METHOD) {
      // Their own status would tell the client that its document has been deleted.
      close(Code.BAD_REQUEST, why.detail());
      return;
    }
    boolean isPassing = Yjs.START_AGAIN.equals(why.objectsCode());
    close(isPassing ? Code.UNAVAILABLE : failure.code(), why.detail());
  }

  void close(Code code, String reason) {
    download.end();
    if (isRefused) {
      return;
    }
    WebSocketCloseStatus status = YjsRefusal.statusFor(code, reason);
    Runnable closing = () -> writer().close(status, status.reasonText());
    long ageNanos = channel.eventLoop().ticker().nanoTime() - openedNanos;
    // An older client will bring the same document again, and be refused again.
    boolean willRecur =
        isExpelled
            || (isOwnRoom() && (code == Code.REJECTED || code == Code.OBJECT_FAILED))
            || ((code == Code.NOT_FOUND || code == Code.FORBIDDEN)
                && hasBegunHandshake
                && !beganEmpty);
    if (willRecur && ageNanos < YjsRefusal.PAUSE_NANOS) {
      isRefused = true;
      channel.eventLoop().schedule(closing, YjsRefusal.PAUSE_NANOS - ageNanos, NANOSECONDS);
    } else {
      closing.run();
    }
  }
}
