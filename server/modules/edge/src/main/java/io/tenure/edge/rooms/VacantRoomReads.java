package io.tenure.edge.rooms;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.edge.routing.PendingCall;
import io.tenure.edge.routing.RoutedCall;
import io.tenure.edge.routing.Router;
import io.tenure.wire.Reply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The reads of a {@linkplain Room vacant room}. With no subscription to order them, each is routed
 * by itself, and may pass another.
 *
 * <p>That is harmless among reads of empty state, so only their answers are passed on, and in the
 * order of their socket's calls. An answer from an owner is dropped, and makes the room subscribe.
 * That read, and all that are behind it, then run again in the subscription's order.
 */
final class VacantRoomReads {
  private static final class Read {
    /** Null for a call that is {@linkplain VacantRoomReads#refuseUnlessInUse never sent}. */
    RoutedCall attempt;

    /** Null until there is an answer that may be passed on. */
    Result result;

    Reply reply;
  }

  private final Room room;
  private final Router router;
  private final Map<RoomMember, SequencedMap<PendingCall, Read>> bySeat = new LinkedHashMap<>();

  VacantRoomReads(Room room, Router router) {
    this.room = room;
    this.router = router;
  }

  /** The call's token may only read, so it does no harm to run it twice. */
  void start(RoomMember seat, PendingCall call) {
    Read read = enqueue(seat, call);
    read.attempt =
        new RoutedCall(router, call.invocation) {
          @Override
          protected void arrived(Result result, Reply reply) {
            if (result.epoch() != 0) {
              room.needOwner();
            } else {
              read.result = result;
              read.reply = reply;
              passOnAnswers(seat);
            }
          }
        };
    read.attempt.startWithinAnotherCall();
  }

  /**
   * The call would create the object, in a region that does not exist. As over HTTP, that is no
   * mistake if the name has come into use.
   */
  void refuseUnlessInUse(RoomMember seat, PendingCall call) {
    Read read = enqueue(seat, call);
    router.homes.confirm(
        room.object,
        () -> !call.isFinished(),
        home -> {
          if (home != 0) {
            room.needOwner();
          } else {
            read.result = Result.refusal(Code.BAD_REQUEST, router.unknownRegionDetail());
            passOnAnswers(seat);
          }
        });
  }

  private Read enqueue(RoomMember seat, PendingCall call) {
    var read = new Read();
    bySeat.computeIfAbsent(seat, _ -> new LinkedHashMap<>()).put(call, read);
    return read;
  }

  /** Any call of the room has been answered. If it is still here, it has run out of time. */
  void answered(RoomMember seat, PendingCall call) {
    Read read = bySeat.containsKey(seat) ? bySeat.get(seat).remove(call) : null;
    if (read != null) {
      cancel(read);
      passOnAnswers(seat);
    }
  }

  /** Leaves the calls unanswered, for the subscription to send. */
  void cancelAll() {
    List<Read> reads = bySeat.values().stream().flatMap(it -> it.values().stream()).toList();
    bySeat.clear();
    reads.forEach(VacantRoomReads::cancel);
  }

  private static void cancel(Read read) {
    if (read.attempt != null && !read.attempt.isFinished()) {
      read.attempt.fail(Code.UNAVAILABLE, "the answer is no longer wanted");
    }
  }

  private void passOnAnswers(RoomMember seat) {
    while (bySeat.containsKey(seat)) {
      Map.Entry<PendingCall, Read> first = bySeat.get(seat).firstEntry();
      if (first == null) {
        bySeat.remove(seat);
      } else if (first.getValue().result == null) {
        return;
      } else {
        bySeat.get(seat).pollFirstEntry();
        first.getKey().finish(first.getValue().result, first.getValue().reply);
      }
    }
  }
}
