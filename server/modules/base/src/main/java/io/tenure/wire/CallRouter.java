package io.tenure.wire;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Takes a host's calls to whichever host owns their object. Use it only on the host's loop. */
public interface CallRouter {
  /**
   * Sends the call, and again if need be, until an owner answers or its time is up.
   *
   * @param call has an object, a method, arguments, an origin and the time left, and perhaps a key
   * @param maySend is asked before each attempt; once it says no, there are no more
   * @param then gets the one answer, though not within this call. If no host gave one, its status
   *     is {@code INTERRUPTED}
   */
  void route(Call call, BooleanSupplier maySend, Consumer<Reply> then);
}
