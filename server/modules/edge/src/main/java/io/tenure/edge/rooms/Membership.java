package io.tenure.edge.rooms;

import com.google.protobuf.ByteString;
import io.tenure.edge.Code;
import io.tenure.edge.RawSubscriber;
import io.tenure.edge.Result;
import io.tenure.wire.DirectMessage;
import io.tenure.wire.Methods;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A room's members by their ids, for an object that admits sockets or sends to particular ones.
 *
 * <p>Asking for admission is the socket's first call, and so survives a failover as any other does.
 * A socket gets no event until it is admitted.
 */
final class Membership {
  /** What an object sends to a socket while it admits it has to wait for that socket's hello. */
  private static final int MAX_EARLY_MESSAGES = 16;

  private static final Result NO_RAW_SOCKETS =
      Result.refusal(Code.NOT_FOUND, "this type has no onText or onBytes, and so no raw sockets");

  private final Map<String, RoomMember> members = new HashMap<>();

  /** What waits for the admission of one member. */
  private static final class Early {
    final List<DirectMessage> messages = new ArrayList<>(0);
    boolean mayLackSome;
  }

  /** The members whose admission is still open. */
  private final Map<RoomMember, Early> applicants = new HashMap<>();

  private final Consumer<RoomMember> seat;
  private final Consumer<RoomMember> hurry;
  private final Supplier<RawStream> rawStream;

  /** {@code seat} starts a member's events, and {@code hurry} gives it those that are waiting. */
  Membership(Consumer<RoomMember> seat, Consumer<RoomMember> hurry, Supplier<RawStream> rawStream) {
    this.rawStream = rawStream;
    this.seat = seat;
    this.hurry = hurry;
  }

  void add(RoomMember member, boolean objectDecides) {
    boolean isRaw = member.subscriber instanceof RawSubscriber;
    if (isRaw && !objectDecides) {
      member.subscriber.refused(NO_RAW_SOCKETS);
      return;
    }
    members.put(member.id(), member);
    if (!objectDecides || member.subscriber.isResponse()) {
      seat.accept(member);
      return;
    }
    applicants.put(member, new Early());
    ByteString arguments =
        ByteString.copyFromUtf8("{\"connection\":")
            .concat(member.subscriber.connection(member.id()))
            .concat(ByteString.copyFromUtf8("}"));
    member.subscriber.countReferences(1);
    Consumer<Result> then = result -> decided(member, result);
    if (isRaw) {
      rawStream.get().admit(member, arguments, then);
    } else {
      member.call(Methods.CONNECT, arguments, "", member.subscriber.caller(), then);
    }
  }

  void remove(RoomMember member) {
    members.remove(member.id());
    applicants.remove(member);
  }

  /** The object may have closed any of them, so all have to connect again. */
  void dismissAll() {
    List<RoomMember> all = List.copyOf(members.values());
    members.clear();
    for (RoomMember member : all) {
      member.isSeated = false;
      if (applicants.remove(member) == null) {
        member.subscriber.stranded();
      } else {
        member.subscriber.refused(Result.refusal(Code.UNAVAILABLE, "the object was out of reach"));
      }
    }
  }

  /** Tells every member, ahead of any later message. */
  void mayHaveMissedMessages() {
    for (RoomMember member : List.copyOf(members.values())) {
      Early early = applicants.get(member);
      if (early == null) {
        member.subscriber.missedMessages();
      } else {
        early.mayLackSome = true;
      }
    }
  }

  void deliver(DirectMessage message) {
    for (String id : message.getSocketsList()) {
      RoomMember member = members.get(id);
      Early early = applicants.get(member);
      if (early == null) {
        if (member != null) {
          deliver(message, member);
        }
      } else if (message.getCloses()
          || (!early.mayLackSome && early.messages.size() < MAX_EARLY_MESSAGES)) {
        early.messages.add(message);
      } else {
        early.mayLackSome = true;
      }
    }
  }

  private void decided(RoomMember member, Result result) {
    member.subscriber.countReferences(-1);
    Early early = applicants.remove(member);
    if (early == null) {
      return;
    }
    if (result.code() == Code.OK) {
      seat.accept(member);
      early.messages.forEach(message -> deliver(message, member));
      if (early.mayLackSome && member.isSeated) {
        member.subscriber.missedMessages();
      }
    } else {
      members.remove(member.id());
      // The key is the edge's own, so another socket would get a fresh one.
      if (result.code().isRetryable() || result.code() == Code.KEY_EXPIRED) {
        member.subscriber.refused(result);
      } else {
        member.subscriber.turnedAway(result);
      }
    }
  }

  /** The owner repeats a close with each new subscription, and the member hears it only once. */
  private void deliver(DirectMessage message, RoomMember member) {
    hurry.accept(member);
    if (!message.getCloses()) {
      member.subscriber.message(message.getPayload());
    } else if (members.remove(member.id()) != null) {
      member.isSeated = false;
      member.subscriber.expelled(new Result(Code.REJECTED, message.getPayload(), "", 0, false));
    }
  }
}
