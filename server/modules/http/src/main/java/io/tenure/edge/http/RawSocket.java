package io.tenure.edge.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpRequest;
import io.tenure.edge.Code;
import io.tenure.edge.Event;
import io.tenure.edge.RawSubscriber;
import io.tenure.edge.Result;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.RawCalls;
import io.tenure.wire.RawCalls.Closing;
import io.tenure.wire.Status;

/** A WebSocket on {@code /v1/raw/{type}/{name}}, whose messages are all its object's own. */
final class RawSocket extends Socket implements RawSubscriber {
  static final String PREFIX = "/v1/raw/";

  private static final int NO_CODE = 1005;
  private static final Closing NOT_TEXT = new Closing(1007, "a text message must be UTF-8");

  /** Null if the client has offered none. */
  private String subprotocol;

  /** Null unless the client has begun the close. */
  private Closing clientsClosing;

  RawSocket(FullHttpRequest request, HttpConnection connection, Flusher flusher) throws Refusal {
    super(request, connection, flusher, /* wantsViews= */ false);
    subprotocol = Upgrade.subprotocolsOf(request).stream().findFirst().orElse(null);
  }

  /** What follows the object's name. */
  static String pathIn(String uri) {
    String[] segments = uri.split("\\?", 2)[0].substring(PREFIX.length()).split("/", 3);
    return segments.length < 3 ? "/" : "/" + segments[2];
  }

  @Override
  public void useSubprotocol(String name) {
    subprotocol = name;
  }

  @Override
  String subprotocols() {
    return subprotocol;
  }

  @Override
  protected boolean offersPacking() {
    return false;
  }

  @Override
  protected int maxMessageBytes() {
    return Inputs.MAX_BODY_BYTES;
  }

  @Override
  protected void greet(long lastEvent) {
    writer().speakOfReconnecting();
  }

  /** A browser can read a close frame but no status, so the object's own word comes as one. */
  @Override
  public void turnedAway(Result why) {
    if (why.code() == Code.REJECTED || why.code() == Code.OBJECT_FAILED) {
      super.turnedAway(why);
    } else {
      refused(why);
    }
  }

  @Override
  public void expelled(Result why) {
    Status status = why.code() == Code.REJECTED ? Status.REJECTED : Status.OBJECT_FAILED;
    close(Closing.after(status, why.value()));
  }

  @Override
  public void close(Closing why) {
    if (writer() != null) {
      writer().close(why);
    }
    leave();
  }

  @Override
  protected void answerClose(byte[] payload) {
    clientsClosing =
        payload.length == 0 ? new Closing(NO_CODE, "") : Closing.in(ByteString.copyFrom(payload));
    super.answerClose(payload);
  }

  @Override
  public Closing closing() {
    Closing ours = writer() == null ? null : writer().closing();
    return clientsClosing != null
        ? clientsClosing
        : ours != null ? ours : new Closing(RawCalls.LOST, "");
  }

  @Override
  boolean waitUnparsed(ByteBuf text) {
    return false;
  }

  @Override
  protected void receive(ByteBuf text, CallerInfo caller) {
    ByteString message = UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(text));
    if (message.isValidUtf8()) {
      send(/* isText= */ true, message);
    } else {
      close(NOT_TEXT);
    }
  }

  @Override
  protected void receiveBinary(byte[] bytes) {
    send(/* isText= */ false, UnsafeByteOperations.unsafeWrap(bytes));
  }

  private void send(boolean isText, ByteString message) {
    try {
      takeFromRate();
      countUnanswered(1);
      seat().sendRaw(isText, message);
    } catch (Refusal refusal) {
      close(Closing.after(Status.OVERLOADED, refusal.result().value()));
    }
  }

  @Override
  public void messageEnded() {
    countUnanswered(-1);
  }

  @Override
  public void deliver(boolean isText, ByteString message) {
    if (isListening()) {
      writer().writeMessage(isText ? SocketWriter.TEXT : SocketWriter.BINARY, message);
      hurryUnlessInCrowd();
    }
  }

  @Override
  public void event(Event event) {}

  @Override
  public void reset(long number) {}

  @Override
  public void message(ByteString json) {}

  @Override
  public void missedMessages() {}

  @Override
  public boolean resumesAnotherHistory() {
    return false;
  }
}
