package io.tenure.api;

/**
 * A call to another object has no result, and was not {@link Rejected}.
 *
 * <p>The code is {@code object_failed}, {@code bad_request}, {@code unknown_type}, {@code
 * unknown_method}, {@code cycle} or {@code timeout}. The call has changed nothing, and never will.
 * The exception is a call that was made {@linkplain ObjectRef#independently independently}, or
 * before the cluster's upgrade to atomic calls. After {@code timeout}, {@code key_reused} or {@code
 * key_expired} such a call may have been applied, or may yet be.
 *
 * <p>If a {@code timeout} is not caught, whatever started the turn may safely be tried again: a
 * client gets a retryable error, and a message or an alarm comes back by itself.
 */
public final class CallFailed extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String code;

  public CallFailed(String code, String detail) {
    super(detail);
    this.code = code;
  }

  public String code() {
    return code;
  }
}
