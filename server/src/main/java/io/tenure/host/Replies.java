package io.tenure.host;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Outcome;
import io.tenure.wire.Address;
import io.tenure.wire.Outbox;
import io.tenure.wire.Rejection;
import io.tenure.wire.Rejections;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;

public final class Replies {
  public static final Reply NO_MEMORY =
      error(Status.OVERLOADED, "the object's host has no memory to spare").build();

  private static final Reply TOO_MANY_RESULTS =
      error(Status.OVERLOADED, "the object's host has too many large results to send").build();

  private Replies() {}

  /** For a call that changed nothing: its reply, or a refusal if that would overrun the link. */
  public static Reply.Builder ifRoom(Reply.Builder reply, Outbox outbox, Address edge) {
    return edge == null || outbox.hasRoomFor(edge, reply.getValue().size())
        ? reply
        : TOO_MANY_RESULTS.toBuilder();
  }

  public static Reply.Builder of(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Returned(var json) -> Reply.newBuilder().setStatus(Status.OK).setValue(json);
      case Outcome.BadArguments(var detail) -> error(Status.BAD_REQUEST, detail);
      case Outcome.Rejected rejected -> rejection(rejected);
      case Outcome.Failed(var detail) -> error(Status.OBJECT_FAILED, detail);
      case Outcome.Harmed(var detail, _) -> error(Status.OBJECT_FAILED, detail);
    };
  }

  private static Reply.Builder rejection(Outcome.Rejected rejected) {
    Rejection rejection =
        Rejection.newBuilder()
            .setDetail(rejected.detail())
            .setCode(rejected.code())
            .setData(rejected.data())
            .build();
    return Reply.newBuilder().setStatus(Status.REJECTED).setValue(Rejections.encode(rejection));
  }

  public static Reply.Builder error(Status status, String detail) {
    return Reply.newBuilder().setStatus(status).setValue(ByteString.copyFromUtf8(detail));
  }
}
