package io.tenure.edge.routing;

import io.tenure.loop.Loop;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;

/**
 * Tells one host when a call will have been given up, so that one which was held up on its way is
 * not run long after its client was answered.
 *
 * <p>That takes wall clocks, which may be wrong. So the host only turns such a call back, with a
 * reading of its clock, as it does one that seems to have too much time. If the call is still
 * wanted it is sent again, by that reading.
 */
final class HostClock {
  private final Loop loop;
  private long aheadMillis;

  HostClock(Loop loop) {
    this.loop = loop;
  }

  void stamp(Call.Builder call) {
    long leftMillis = call.getTimeLeftMillis() + OpenCalls.REPLY_TIME.toMillis();
    call.setGivenUpWallMillis(loop.wallMillis() + aheadMillis + leftMillis);
  }

  void learnFrom(Reply reply) {
    if (reply.getWallMillis() != 0) {
      aheadMillis = reply.getWallMillis() - loop.wallMillis();
    }
  }
}
