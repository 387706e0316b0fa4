package io.tenure.host.reply;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.wire.Address;
import io.tenure.wire.Outbox;
import io.tenure.wire.Rejection;
import io.tenure.wire.Rejections;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.Locale;

public final class Replies {
  public static final Reply NO_MEMORY =
      error(Status.OVERLOADED, "the object's host has no memory to spare").build();

  private static final Reply TOO_MANY_RESULTS =
      error(Status.OVERLOADED, "the object's host has too many large results to send").build();

  public static final String CONTENTION_REMEDIES =
      "Send it a message instead, call it independently(), or split it into several objects";

  private Replies() {}

  public static Reply.Builder ok() {
    return Reply.newBuilder().setStatus(Status.OK);
  }

  public static Reply.Builder aborted() {
    return Reply.newBuilder().setStatus(Status.ABORTED);
  }

  public static Reply.Builder expired() {
    return error(Status.EXPIRED, "the call's turn did not come in time");
  }

  /** For a call that has waited in vain for an object that other turns hold. */
  public static Reply.Builder contended(Status status, String object) {
    return error(
        status,
        "%s is contended: each turn that calls one of its writing methods locks it until that turn ends. %s"
            .formatted(object, CONTENTION_REMEDIES));
  }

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
      case Outcome.Unavailable(var detail, boolean hasCalledOut, _) ->
          error(hasCalledOut ? Status.CALLEE_TIMED_OUT : Status.OVERLOADED, detail);
      case Outcome.Harmed(var detail, _) -> error(Status.OBJECT_FAILED, detail);
    };
  }

  /** What a reply means to the object that called. Null if the call should be sent again. */
  public static CallAnswer answerIn(Reply reply) {
    ByteString value = reply.getValue();
    return switch (reply.getStatus()) {
      case OK -> new CallAnswer.Returned(value);
      case REJECTED -> {
        Rejection it = Rejections.decode(value);
        String data = it.getData().isEmpty() ? "null" : it.getData();
        yield new CallAnswer.Rejected(new Outcome.Rejected(it.getDetail(), it.getCode(), data));
      }
      case CALLEE_TIMED_OUT -> new CallAnswer.Failed(CallAnswer.TIMEOUT, value.toStringUtf8());
      case BAD_REQUEST,
          UNKNOWN_TYPE,
          UNKNOWN_METHOD,
          NOT_READ_ONLY,
          OBJECT_FAILED,
          KEY_REUSED,
          KEY_EXPIRED,
          CYCLE ->
          new CallAnswer.Failed(
              reply.getStatus().name().toLowerCase(Locale.ROOT), value.toStringUtf8());
      default -> null;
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
