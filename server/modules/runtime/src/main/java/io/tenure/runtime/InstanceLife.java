package io.tenure.runtime;

/** What a type's instances mean to it. See {@link io.tenure.api.KeepsInstance}. */
public enum InstanceLife {
  /** An instance may be replaced before any run. */
  CACHE,
  /** It is replaced only where that cannot be avoided, and its raw sockets then close. */
  KEPT,
  /** The same, but its raw sockets go on to the next instance. */
  KEPT_AND_RESUMES_SOCKETS;

  public static InstanceLife of(boolean isKept, boolean resumesSockets) {
    return !isKept ? CACHE : resumesSockets ? KEPT_AND_RESUMES_SOCKETS : KEPT;
  }

  public boolean isKept() {
    return this != CACHE;
  }
}
