package io.tenure.client;

/** The call may have been applied, or may yet be. Repeat it with its key to find out safely. */
public final class OutcomeUnknownException extends TenureException {
  private static final long serialVersionUID = 1;

  private final String key;

  OutcomeUnknownException(Problem problem, String key, boolean wasEachAttemptRefused) {
    super(
        (wasEachAttemptRefused
                ? "%s: %s (the call may have been applied only if a proxy sent it twice)"
                : "the call may have been applied (%s: %s)")
            .formatted(problem.code(), problem.detail()),
        problem);
    this.key = key;
  }

  /** The call's idempotency key, for {@link RemoteObject#withKey}. */
  public String key() {
    return key;
  }
}
