package io.tenure.edge.http;

import io.tenure.edge.Code;
import io.tenure.edge.Result;

/** A request that is turned down before it reaches any object. */
public final class Refusal extends Exception {
  private final Code code;

  public Refusal(Code code, String detail) {
    super(detail, null, false, false);
    this.code = code;
  }

  static Refusal badRequest(String detail) {
    return new Refusal(Code.BAD_REQUEST, detail);
  }

  public Result result() {
    return Result.refusal(code, getMessage());
  }
}
