package io.tenure.security.tokens;

/** A token is not accepted. The message is for whoever sent it. */
public final class InvalidTokenException extends Exception {
  private static final long serialVersionUID = 1;

  private final boolean isTemporary;

  InvalidTokenException(String reason) {
    this(reason, /* isTemporary= */ false);
  }

  InvalidTokenException(String reason, boolean isTemporary) {
    super(reason, null, false, false);
    this.isTemporary = isTemporary;
  }

  /** Whether the same token may be accepted later, because the fault lies with this node. */
  public boolean isTemporary() {
    return isTemporary;
  }
}
