package io.tenure.host.state;

/**
 * An object as {@link Memory} sees it: something that can give up its state, and then its lease.
 */
public abstract class Resident extends IntrusiveList.Member<Resident> {
  /** Measured: a counter with all of the host's records of it, less its name and its state. */
  public static final int OVERHEAD_BYTES = 464;

  public abstract int stateBytes();

  public abstract long lastUsedNanos();

  /** Unless calls are waiting, frees the instance and its state. The lease and sockets stay. */
  public abstract void hibernate();

  /** Whether a host that is short of memory may let it go. */
  public abstract boolean canSpareLease();

  /** Gives up the lease as soon as its claim is committed and no call is running. */
  public abstract void retire();
}
