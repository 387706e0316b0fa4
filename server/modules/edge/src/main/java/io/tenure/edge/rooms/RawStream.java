package io.tenure.edge.rooms;

import com.google.protobuf.ByteString;
import io.tenure.edge.Answerable;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.RawSubscriber;
import io.tenure.edge.Result;
import io.tenure.edge.Subscriber;
import io.tenure.loop.Loop;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.CallBody;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.DirectMessage;
import io.tenure.wire.Methods;
import io.tenure.wire.RawBatches;
import io.tenure.wire.RawCalls;
import io.tenure.wire.RawCalls.Closing;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The raw sockets of one room. Their owner numbers what it sends to them, and at a gap the stream
 * ends and they all close. With each subscription the room says how far it has got, and the owner
 * decides whether anything was missed.
 *
 * <p>A message is never sent again once it may have run. If it is not known to have applied, its
 * socket closes, and none of that socket's later messages is sent. See {@link RawCalls}.
 */
final class RawStream {
  private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Closing MISSED =
      new Closing(
          RawCalls.RECONNECT, "the object has restarted, or a message was lost; connect again");
  private static final Result ENDED =
      Result.refusal(Code.UNAVAILABLE, "the object has just restarted; connect again");

  // The tags of a socket's calls.
  private static final long MESSAGE = 0;
  private static final long CLOSE = 1;
  private static final long CONNECT = 2;

  /** One on whose behalf calls are made that have no key. */
  interface Caller extends Answerable {
    /** Whether the call with this tag, which has not run so far, is still to be sent. */
    boolean wants(long tag);
  }

  private final Room room;
  private final Loop loop;
  private final CallBody.Writer body = new CallBody.Writer();

  /** It stands for the stream in the stream's own calls. */
  private final RoomMember self;

  /** Each stays until the owner knows that it has closed. */
  private final Map<Long, Seat> seats = new LinkedHashMap<>();

  private long epoch;
  private long lastBatch;

  /** Counts the room's subscriptions, and is the tag of the call that resumes under each. */
  private long subscriptions;

  private boolean hasEnded;

  RawStream(Room room, Loop loop, long id) {
    this.room = room;
    this.loop = loop;
    this.self = new RoomMember(room, id, /* subscriber= */ null, "", OptionalLong.empty());
    self.raw = new Upkeep();
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** Comes before any other call of the stream under a subscription. */
  void resume() {
    ByteString reached = RawCalls.resumeAt(new RawCalls.Place(epoch, lastBatch));
    room.calls.sendFirst(self, invocation(Methods.RAW_RESUME, reached, null), ++subscriptions);
  }

  private Invocation invocation(String method, ByteString arguments, Subscriber socket) {
    CallBody asked =
        body.object(room.name, 0, room.name.length).method(method).arguments(arguments).toBody();
    return new Invocation(
        asked,
        /* fromQuery= */ false,
        /* home= */ "",
        /* quorum= */ false,
        socket == null ? CallerInfo.getDefaultInstance() : socket.caller(),
        Tracing.UNTRACED,
        List.of(),
        /* bytesArgument= */ "");
  }

  private final class Upkeep implements Caller {
    private static final long END = 0;

    @Override
    public boolean wants(long tag) {
      return tag == END || (tag == subscriptions && !hasEnded);
    }

    @Override
    public void answer(long tag, Result result) {
      if (tag != subscriptions || hasEnded) {
        return;
      }
      var frames = new RawBatches.Reader(result.value());
      if (result.code() == Code.OK && frames.next() && frames.kind() == RawBatches.Kind.BATCH) {
        epoch = result.epoch();
        lastBatch = frames.number(0);
        deliver(frames);
      } else if (result.code() == Code.OK || room.calls.isSubscribed()) {
        end(result.code() == Code.OK || result.code().isRetryable() ? ENDED : result);
      }
    }
  }

  /** Asks the object to admit the socket. */
  void admit(RoomMember member, ByteString arguments, Consumer<Result> then) {
    var seat = new Seat(member, then);
    member.raw = seat;
    seats.put(member.id, seat);
    seat.call(Methods.RAW_CONNECT, RawCalls.connectTo(self.id, arguments), CONNECT);
  }

  void take(DirectMessage message) {
    if (message.getSocketsList().contains(self.id())) {
      deliver(new RawBatches.Reader(message.getPayload()));
    }
  }

  private void deliver(RawBatches.Reader frames) {
    while (!hasEnded && frames.next()) {
      if (frames.kind() == RawBatches.Kind.END
          || (frames.kind() == RawBatches.Kind.BATCH && frames.number(0) != ++lastBatch)) {
        end(ENDED);
      } else if (frames.kind() != RawBatches.Kind.BATCH) {
        ByteString payload = frames.payload();
        for (int i = 0; i < frames.count(); i++) {
          Seat seat = seats.get(frames.number(i));
          if (seat != null && !seat.isOver) {
            seat.take(frames.kind(), payload);
          }
        }
      }
    }
  }

  /** The refusal is for the sockets that wait for their admission. */
  private void end(Result refusal) {
    hasEnded = true;
    for (Seat seat : List.copyOf(seats.values())) {
      seat.decide(refusal);
      seat.close(MISSED);
    }
    seats.clear();
    // If this is lost, the owner ends the stream once the subscription has ended.
    room.calls.call(
        self, invocation(Methods.RAW_END, ByteString.EMPTY, null), self.raw, Upkeep.END);
  }

  final class Seat implements Caller {
    private final RoomMember member;
    private final RawSubscriber socket;

    /** Null once its admission has been decided. */
    private Consumer<Result> decision;

    /** Nothing further is sent to it, or for it. */
    private boolean isOver;

    private boolean isAdmitted;

    /** Null until the owner is being told. */
    private Closing reported;

    Seat(RoomMember member, Consumer<Result> decision) {
      this.member = member;
      this.socket = (RawSubscriber) member.subscriber;
      this.decision = decision;
    }

    void send(boolean isText, ByteString message) {
      call(isText ? Methods.RAW_TEXT : Methods.RAW_BYTES, message, MESSAGE);
    }

    private void call(String method, ByteString arguments, long tag) {
      room.calls.call(member, invocation(method, arguments, socket), this, tag);
    }

    @Override
    public boolean wants(long tag) {
      return !hasEnded && (tag == CLOSE || !isOver);
    }

    @Override
    public void answer(long tag, Result result) {
      if (result.code() == Code.TIMEOUT && result.owner().isEmpty()) {
        // Its reply may have had a batch for other sockets. The owner knows, and is asked.
        loop.execute(() -> room.lost(/* blameRoute= */ false));
      }
      if (tag == CLOSE) {
        closeAnswered(result);
      } else if (result.code() != Code.OK) {
        decide(result);
        close(Closing.after(statusOf(result.code()), result.value()));
      } else if (epoch == 0) {
        // The answer that began the stream is lost, so a later owner would take it for a new one.
        end(ENDED);
      } else {
        if (tag == CONNECT) {
          admitted(result);
        }
        deliver(new RawBatches.Reader(result.value()));
      }
      if (tag == MESSAGE) {
        socket.messageEnded();
      }
    }

    private static Status statusOf(Code code) {
      return switch (code) {
        case REJECTED -> Status.REJECTED;
        case OBJECT_FAILED -> Status.OBJECT_FAILED;
        case OVERLOADED -> Status.OVERLOADED;
        default -> Status.INTERRUPTED;
      };
    }

    /** The upgrade has to name the subprotocol, and to come before the first message. */
    private void admitted(Result result) {
      for (var frames = new RawBatches.Reader(result.value()); frames.next(); ) {
        if (frames.kind() == RawBatches.Kind.SUBPROTOCOL) {
          socket.useSubprotocol(frames.payload().toStringUtf8());
        }
      }
      decide(result);
    }

    private void decide(Result result) {
      Consumer<Result> then = decision;
      if (then != null) {
        decision = null;
        isAdmitted = result.code() == Code.OK;
        then.accept(result);
      }
    }

    private void take(RawBatches.Kind kind, ByteString payload) {
      if (!isAdmitted) {
        // The answer to its admission has been lost.
        decide(ENDED);
        close(MISSED);
      } else if (kind == RawBatches.Kind.CLOSE) {
        close(Closing.in(payload));
      } else if (kind != RawBatches.Kind.SUBPROTOCOL) {
        socket.deliver(kind == RawBatches.Kind.TEXT, payload);
      }
    }

    private void close(Closing why) {
      if (!isOver) {
        isOver = true;
        if (isAdmitted) {
          socket.close(why);
        } else {
          report(new Closing(RawCalls.LOST, ""));
        }
      }
    }

    /** What it has sent before still applies. */
    void left() {
      report(socket.closing());
    }

    private void report(Closing why) {
      if (reported == null) {
        reported = why;
        sendReport();
      }
    }

    private void sendReport() {
      if (!hasEnded) {
        call(Methods.RAW_CLOSE, reported.toBytes(), CLOSE);
      }
    }

    /** Closing twice does no harm. */
    private void closeAnswered(Result result) {
      if (result.code().isRetryable()) {
        loop.after(PAUSE_NANOS, this::sendReport);
      } else if (seats.remove(member.id) != null && seats.isEmpty()) {
        end(ENDED);
      }
    }
  }

  /** The room has closed, and its owner will end the stream. */
  void abandon() {
    hasEnded = true;
  }
}
