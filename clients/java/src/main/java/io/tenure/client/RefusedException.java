package io.tenure.client;

/** The call had no effect, and never will have. */
public final class RefusedException extends TenureException {
  private static final long serialVersionUID = 1;

  RefusedException(Problem problem) {
    super(problem.code() + ": " + problem.detail(), problem);
  }
}
