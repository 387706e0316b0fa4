package io.tenure.host.turn;

import io.tenure.wire.CallRouter;

/**
 * The latest logical time that one of a host's loops has heard, from a shard or from another
 * object. Its batches carry that on, and so do its objects' calls and replies. So in the archive no
 * change is earlier than one that has led to it. Without an archive it stays 0, and is not sent.
 */
public final class HeardTime {
  private long latest;

  public long latest() {
    return latest;
  }

  public void hear(long time) {
    latest = Math.max(latest, time);
  }

  /** Adds the time to each call, and takes that of its reply. */
  CallRouter carriedBy(CallRouter router) {
    return (call, maySend, then) ->
        router.route(
            latest == 0
                ? call
                : call.toBuilder()
                    .setOrigin(call.getOrigin().toBuilder().setTime(latest).build())
                    .build(),
            maySend,
            reply -> {
              hear(reply.getTime());
              then.accept(reply);
            });
  }
}
