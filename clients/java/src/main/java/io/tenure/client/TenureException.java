package io.tenure.client;

/** A call that did not succeed. The subclass says whether it may have had an effect even so. */
public abstract sealed class TenureException extends RuntimeException
    permits RefusedException, OutcomeUnknownException {
  private static final long serialVersionUID = 1;

  private final Problem problem;

  TenureException(String message, Problem problem) {
    super(message);
    this.problem = problem;
  }

  /** What went wrong with the last attempt. */
  public Problem problem() {
    return problem;
  }

  /** The same as {@code problem().code()}. */
  public String code() {
    return problem.code();
  }
}
