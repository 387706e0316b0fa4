package io.tenure.runtime;

/**
 * The host lacks something that a turn needs, such as room on its disk. That says nothing about the
 * object, so the turn is undone and counts as not run. The message is fit to show a client.
 */
public final class HostFault extends RuntimeException {
  /** The cause may be null. It goes to the log, and not to the client. */
  public HostFault(String what, Throwable cause) {
    super(what, cause);
  }
}
