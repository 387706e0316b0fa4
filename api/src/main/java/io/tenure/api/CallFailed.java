package io.tenure.api;

/**
 * A call to another object has no result, and was not {@link Rejected}.
 *
 * <p>After {@code object_failed}, {@code bad_request}, {@code unknown_type} or {@code
 * unknown_method} the callee was not changed. After {@code cycle} it was not, and will not be by
 * this attempt at the turn. After {@code timeout}, {@code key_reused} or {@code key_expired} it may
 * have been, or may yet be.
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
