package io.tenure.edge;

import com.google.protobuf.ByteString;
import io.tenure.wire.Rejection;
import io.tenure.wire.Rejections;

/**
 * A call's answer.
 *
 * @param value the result as JSON if the code is OK, and otherwise see {@link #explanation}
 * @param owner the host that answered; empty, with an epoch of 0, if no activation did
 * @param mayHaveApplied false is a guarantee that the call had and will have no effect
 */
public record Result(
    Code code,
    ByteString value,
    String owner,
    long epoch,
    boolean mayHaveApplied,
    boolean wasResent) {

  /** For a call of which no attempt was left without an answer. */
  public Result(Code code, ByteString value, String owner, long epoch, boolean mayHaveApplied) {
    this(code, value, owner, epoch, mayHaveApplied, /* wasResent= */ false);
  }

  public static final Result SHED =
      refusal(Code.OVERLOADED, "more calls are coming than can be served; try again later");

  /** What the client gets instead if the edge has no room to send this result. */
  public Result undeliverable() {
    ByteString detail = ByteString.copyFromUtf8("this edge has too many large results to send");
    return new Result(Code.OVERLOADED, detail, owner, epoch, mayHaveApplied);
  }

  /**
   * What went wrong.
   *
   * @param objectsCode the object's own code for a rejection, or empty
   * @param data JSON that came with that code
   */
  public record Explanation(String detail, String objectsCode, String data) {}

  /** Only for a result whose code is not OK. */
  public Explanation explanation() {
    Rejection rejection = Rejections.decode(value);
    return new Explanation(rejection.getDetail(), rejection.getCode(), rejection.getData());
  }

  public static Result refusal(Code code, String detail) {
    return new Result(code, ByteString.copyFromUtf8(detail), "", 0, false);
  }
}
