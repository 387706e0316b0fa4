package io.tenure.host.rooms;

import io.tenure.host.reply.Replies;
import io.tenure.host.turn.RawSocketRows;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.wire.Call;
import io.tenure.wire.IdSecret;
import io.tenure.wire.Methods;
import io.tenure.wire.RawCalls;
import io.tenure.wire.Reply;
import io.tenure.wire.SocketIds;
import io.tenure.wire.Status;
import java.util.List;

/** The host's part in a call that an edge makes for raw sockets. See {@link RawCalls}. */
public final class RawCall {
  private static final int UNSUPPORTED = 1003;

  private final Call call;

  /** These two are set once its turn has begun. */
  private Subscriptions.Id lane;

  private long stream;

  public RawCall(Call call) {
    this.call = call;
  }

  public boolean isConnect() {
    return call.getMethod().equals(Methods.RAW_CONNECT);
  }

  public boolean isMessage() {
    return call.getMethod().equals(Methods.RAW_TEXT) || call.getMethod().equals(Methods.RAW_BYTES);
  }

  /** Whether its reply goes where that stream's batches go. */
  boolean isOn(long id, Subscriptions.Id streamsLane) {
    return stream == id && streamsLane.equals(lane);
  }

  /**
   * Returns the answer, or null if the object's code is to run. It is repeated if it has to load
   * something.
   */
  public Reply.Builder prepare(
      RoomOwner activation, RawSockets sockets, Subscriptions.Id subscription, Turn turn) {
    lane = subscription;
    RawSocketRows rows = sockets.rowsOf(turn);
    long socket = call.getSocket();
    return switch (call.getMethod()) {
      case Methods.RAW_RESUME ->
          activation.isSubscribed(lane)
              ? Replies.ok()
                  .setValue(
                      sockets.resume(socket, RawCalls.placeIn(call.getArguments()), lane, turn))
              : Reply.newBuilder().setStatus(Status.NOT_HERE);
      case Methods.RAW_END -> {
        sockets.end(socket, turn);
        yield Replies.ok();
      }
      case Methods.RAW_CLOSE -> {
        stream = rows.streamOf(socket);
        close(sockets, RawCalls.Closing.in(call.getArguments()), turn);
        yield Replies.ok();
      }
      case Methods.RAW_CONNECT -> {
        stream = RawCalls.streamIn(call.getArguments());
        if (!sockets.hasStream(stream)) {
          yield gone();
        }
        rows.add(socket, stream);
        if (activation.type().hasHook(ObjectType.SOCKET_CLOSE_HOOK)
            && IdSecret.hasNewHalf(activation.tenancy().context().layout().map())) {
          rows.noteNewIds(socket);
        }
        turn.markAsAdmittingRawSocket();
        yield null;
      }
      default -> prepareMessage(activation.type(), rows);
    };
  }

  private Reply.Builder prepareMessage(ObjectType type, RawSocketRows rows) {
    stream = rows.streamOf(call.getSocket());
    if (stream == 0) {
      return gone();
    } else if (type.hasHook(call.getMethod())) {
      return null;
    }
    String kind = call.getMethod().equals(Methods.RAW_TEXT) ? "text" : "binary";
    rows.close(
        SocketIds.format(call.getSocket()),
        UNSUPPORTED,
        "this object takes no " + kind + " messages");
    return Replies.ok();
  }

  private static Reply.Builder gone() {
    return Replies.error(Status.POSTPONED, "the object has lost its raw sockets; connect again");
  }

  public Arguments argumentsFrom(Arguments given) {
    if (isConnect()) {
      return new Arguments(RawCalls.jsonIn(given.json()), false, given.caller(), given.socket());
    }
    return new Arguments(
        given.json(),
        /* fromQuery= */ false,
        given.caller(),
        given.socket(),
        /* callingObject= */ "",
        /* isResultRead= */ false,
        /* report= */ null,
        List.of(),
        call.getCaller().getReadOnly() ? Arguments.Reading.RAW_FROM_READER : Arguments.Reading.RAW);
  }

  /** A message that has not applied closes its socket, so that no later one applies either. */
  public void record(RawSockets sockets, Turn turn, Outcome outcome, Reply.Builder reply) {
    if (outcome instanceof Outcome.Returned) {
      reply.clearValue();
      if (isConnect()) {
        sockets.admitted(stream);
      }
    } else if (!isConnect()) {
      close(sockets, RawCalls.Closing.after(reply.getStatus(), reply.getValue()), turn);
    }
  }

  /** The edge closes the socket by itself. */
  private void close(RawSockets sockets, RawCalls.Closing why, Turn turn) {
    if (stream != 0) {
      sockets.rowsOf(turn).markClosed(call.getSocket(), stream, why);
      sockets.closing(call.getSocket());
    }
  }
}
