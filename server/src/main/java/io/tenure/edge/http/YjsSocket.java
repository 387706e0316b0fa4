package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.tenure.edge.Code;
import io.tenure.edge.Event;
import io.tenure.edge.Result;
import io.tenure.edge.View;
import io.tenure.yjs.Awareness;
import io.tenure.yjs.MalformedException;
import io.tenure.yjs.Messages;
import io.tenure.yjs.Yjs;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * A socket that speaks the y-websocket protocol, on behalf of a {@link Yjs} object. A client's
 * updates become calls, the object's events become updates, and awareness becomes presence.
 *
 * <p>The protocol has no acknowledgements and no errors. So whenever an update cannot be saved or
 * delivered, the socket is closed. The client then connects again, and the handshake finds out what
 * either side lacks. That is why no update is ever lost without anybody noticing.
 */
final class YjsSocket extends Socket {
  /** A client gives up on a socket that has been silent for 30 s. */
  private static final int KEEP_ALIVE_SECONDS = 10;

  /** After a failover, the first views lack those whose edges have not reported yet. */
  private static final int ABSENCE_SECONDS = 2;

  /** A client does not connect again after a code from 4400 to 4499. */
  private static final int LASTING_FAILURE = 4000;

  private final Channel channel;
  private final Awareness awareness = new Awareness();
  private Map<String, ByteString> latestView = Map.of();

  /** Until it has, it is shown nobody, so that the first state which it sends must be its own. */
  private boolean hasAnsweredHandshake;

  private boolean isAwaitingAbsence;

  /** Null unless the next page is waiting for the client to read the last. */
  private Long nextChunk;

  /** Null unless the document is being sent. */
  private byte[] clientState;

  YjsSocket(FullHttpRequest request, HttpConnection connection, Flusher flusher) throws Refusal {
    super(request, connection, flusher, /* wantsViews= */ true);
    this.channel = connection.context().channel();
  }

  @Override
  void greet(long lastEvent) {
    var keepAlive =
        channel
            .eventLoop()
            .scheduleAtFixedRate(
                () -> send(Messages.KEEP_ALIVE), KEEP_ALIVE_SECONDS, KEEP_ALIVE_SECONDS, SECONDS);
    channel.closeFuture().addListener(_ -> keepAlive.cancel(false));
  }

  @Override
  void receive(byte[] text) {
    close(Code.BAD_REQUEST, "frames are binary here");
  }

  @Override
  void receiveBinary(byte[] bytes) {
    try {
      Messages.Message message = Messages.parse(ByteString.copyFrom(bytes));
      if (message.kind() != Messages.Kind.AWARENESS) {
        takeFromRate();
      }
      switch (message.kind()) {
        case STATE -> beginDocument(message.body());
        case MISSING_UPDATES -> {
          save("restore", message.body());
          hasAnsweredHandshake = true;
          showPeers();
        }
        case UPDATE -> save("edit", message.body());
        case AWARENESS -> awareness.received(message.body()).ifPresent(this::present);
        case OTHER -> {}
      }
    } catch (MalformedException e) {
      close(Code.BAD_REQUEST, e.getMessage());
    } catch (Refusal refusal) {
      close(refusal.result());
    }
  }

  private void save(String method, ByteString update) {
    // Somebody who may only read answers the handshake too, with the deletions that they know of.
    boolean mayBeRefused = method.equals("restore") && !Messages.insertsAnything(update);
    List<ByteString> parts = Messages.inParts(update);
    for (ByteString part : parts) {
      if (part.size() > Messages.MAX_PART_BYTES) {
        close(Code.TOO_LARGE, "one value is at most 750 KiB");
        return;
      }
      call(
          parts.size() == 1 ? method : "edit",
          json(Map.of("update", part.toByteArray())),
          result -> {
            if (result.code() != Code.OK && !(mayBeRefused && result.code() == Code.FORBIDDEN)) {
              close(result);
            }
          });
    }
  }

  /** The socket has joined its room already, so whatever the pages miss comes as an event. */
  private void beginDocument(ByteString state) {
    if (clientState == null) {
      clientState = state.toByteArray();
      askForPage(0);
    }
  }

  private void askForPage(long chunk) {
    call("since", json(Map.of("state", clientState, "chunk", chunk)), this::sendPage);
  }

  private void sendPage(Result result) {
    if (result.code() != Code.OK) {
      close(result);
      return;
    }
    Yjs.Page page = YjsPayloads.page(result.value()).orElse(null);
    if (page == null) {
      close(Code.OBJECT_FAILED, "the document's host sent a malformed page");
    } else if (page.next() == null) {
      clientState = null;
      send(Messages.of(Messages.Kind.STATE, page.state()));
      send(Messages.of(Messages.Kind.MISSING_UPDATES, page.update()));
    } else {
      send(Messages.of(Messages.Kind.UPDATE, page.update()));
      nextChunk = page.next();
      // Later, because the room is in the middle of answering.
      channel.eventLoop().execute(this::continueDocument);
    }
  }

  private void continueDocument() {
    if (nextChunk != null && isReady()) {
      long chunk = nextChunk;
      nextChunk = null;
      askForPage(chunk);
    }
  }

  @Override
  void drained() {
    super.drained();
    continueDocument();
  }

  @Override
  void deliver(Event event) {
    ByteBuffer frame = event.encodedBy(YjsSocket::frameOf);
    if (frame == null) {
      close(Code.OBJECT_FAILED, "the document's host sent a malformed update");
    } else {
      writer().writeAnySize(frame);
    }
  }

  /** Null if the event is no update. */
  private static ByteBuffer frameOf(Event event) {
    return YjsPayloads.update(event.json)
        .map(update -> SocketWriter.binaryFrame(Messages.of(Messages.Kind.UPDATE, update)))
        .orElse(null);
  }

  @Override
  public void reset(long number) {
    if (writer() != null) {
      close(Code.UNAVAILABLE, "updates were missed");
    }
  }

  @Override
  void deliver(View view) {
    latestView = view.peers;
    showPeers();
  }

  private void showPeers() {
    if (!hasAnsweredHandshake) {
      return;
    }
    awareness.show(latestView).ifPresent(this::sendAwareness);
    if (awareness.missesSomebody() && !isAwaitingAbsence) {
      isAwaitingAbsence = true;
      channel.eventLoop().schedule(this::dropAbsentPeers, ABSENCE_SECONDS, SECONDS);
    }
  }

  private void dropAbsentPeers() {
    isAwaitingAbsence = false;
    awareness.dropMissing().ifPresent(this::sendAwareness);
  }

  private void sendAwareness(ByteString states) {
    send(Messages.of(Messages.Kind.AWARENESS, states.toByteArray()));
  }

  private void send(ByteString message) {
    writer().writeAnySize(SocketWriter.binaryFrame(message));
  }

  private static ByteString json(Map<String, ?> arguments) {
    return ByteString.copyFrom(Responses.JSON.writeValueAsBytes(arguments));
  }

  private void close(Result failure) {
    close(failure.code(), failure.value().toStringUtf8());
  }

  /** A close frame has room for 123 bytes of reason. */
  private void close(Code code, String reason) {
    String ascii = reason.replaceAll("[^ -~]", "?");
    int status =
        code.httpStatus < 500 && !code.isRetryable()
            ? LASTING_FAILURE + code.httpStatus
            : WebSocketCloseStatus.TRY_AGAIN_LATER.code();
    String shortened = ascii.substring(0, Math.min(ascii.length(), 120));
    writer().close(new WebSocketCloseStatus(status, shortened), shortened);
  }
}
