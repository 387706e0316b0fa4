package io.tenure.edge.rooms;

import com.google.protobuf.ByteString;
import io.opentelemetry.api.trace.Span;
import io.tenure.edge.Answerable;
import io.tenure.edge.Client;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.edge.Subscriber;
import io.tenure.edge.admission.WaitingCall;
import io.tenure.edge.admission.WaitingClient;
import io.tenure.edge.routing.PendingCall;
import io.tenure.wire.CallBody;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.SocketIds;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** One subscriber's place in a room. */
public final class RoomMember {
  final Subscriber subscriber;
  final Client client = new Client();
  final String home;
  final OptionalLong after;

  /** The number of the event that it is owed next. */
  long next;

  /** The number of the room's last event when it was seated. */
  long seatedAfter;

  /** Whether it gets events. */
  boolean isSeated;

  /** Its latest call that may write, and has been sent, by the room's count of calls. */
  long lastWriteSent;

  /** The same, among the attempts that have ended without its host saying that they did not run. */
  long lastWriteThatMayHaveRun;

  /** Its calls that have been admitted, and are not yet answered. */
  int openCalls;

  /** One of its calls has ended with an unknown outcome, and so may be being saved at any time. */
  boolean hasCallInDoubt;

  /** The call behind which its read is waiting for company, or null. */
  PendingCall gathersBehind;

  /** Its latest call, if that is a read which another socket's call is to answer, or else null. */
  SocketCalls.SocketCall carriedRead;

  /** Its calls that wait for admission, or null. */
  WaitingClient waiting;

  /** Null unless it is a raw socket that has asked for admission, or their stream. */
  RawStream.Caller raw;

  private final Room room;

  // The room's, here so that a call need not fetch the room from memory.
  private final SocketCalls calls;
  private final byte[] name;

  final long id;

  RoomMember(Room room, long id, Subscriber subscriber, String home, OptionalLong after) {
    this.room = room;
    this.calls = room.calls;
    this.name = room.name;
    this.id = id;
    this.subscriber = subscriber;
    this.home = home;
    this.after = after;
  }

  /** How others in the room, and the object, know it. */
  public String id() {
    return SocketIds.format(id);
  }

  /** How many of this lane's sockets get the room's events. */
  public int roomSize() {
    return room.feed.size();
  }

  boolean mayWrite() {
    return !subscriber.caller().getReadOnly();
  }

  /** Replaces the JSON that views show for it. */
  public void present(ByteString data) {
    room.edgePresence.update(this, data);
  }

  /** Of the calls made here, those that apply do so in the order made. */
  public void call(String method, ByteString arguments, String key, Consumer<Result> then) {
    call(method, arguments, key, CallerInfo.getDefaultInstance(), then);
  }

  public void call(
      String method, ByteString arguments, String key, CallerInfo caller, Consumer<Result> then) {
    call(method, arguments, /* bytesArgument= */ null, key, caller, /* traceparent= */ null, then);
  }

  /** The writer has all but the object. The answer carries the tag. */
  public void call(CallBody.Writer asked, Answerable to, long tag) {
    call(
        asked,
        /* bytesArgument= */ null,
        CallerInfo.getDefaultInstance(),
        /* traceparent= */ null,
        to,
        tag);
  }

  /** The W3C {@code traceparent} is null if the client gave none, as is {@code bytesArgument}. */
  public void call(
      CallBody.Writer asked,
      String bytesArgument,
      CallerInfo caller,
      String traceparent,
      Answerable to,
      long tag) {
    Span span = calls.tracing().startAtEdge(traceparent, null);
    CallBody body = asked.object(name, 0, name.length).toBody();
    var invocation =
        new Invocation(
            body,
            false,
            "",
            false,
            caller,
            span,
            List.of(),
            bytesArgument == null ? "" : bytesArgument);
    calls.call(this, invocation, to, tag);
  }

  public void call(
      String method,
      ByteString arguments,
      String bytesArgument,
      String key,
      CallerInfo caller,
      String traceparent,
      Consumer<Result> then) {
    var asked = new CallBody.Writer().method(method).key(key).arguments(arguments);
    call(asked, bytesArgument, caller, traceparent, Answerable.of(then), 0);
  }

  /** For a raw socket that has joined. Its messages apply once and in order, or it is closed. */
  public void sendRaw(boolean isText, ByteString message) {
    ((RawStream.Seat) raw).send(isText, message);
  }

  /** Whether some of its calls wait for admission. Any later ones will wait behind them. */
  public boolean isWaiting() {
    return waiting != null && waiting.isWaiting();
  }

  /** While it {@link #isWaiting is waiting}, a call may join the others before it is parsed. */
  public void addWaiting(WaitingCall call) {
    calls.addWaiting(this, /* method= */ "", /* key= */ "", call);
  }

  /** The subscriber has become {@link Subscriber#isReady ready} again. */
  public void resume() {
    room.feed.catchUp();
    room.edgePresence.catchUp(this);
  }

  /** Its connection has been read once more. */
  public void countRead() {
    if (roomSize() > CrowdThrottle.LARGEST_SMALL_ROOM) {
      room.throttle.countRead();
    }
  }

  public void leave() {
    room.leave(this);
  }
}
