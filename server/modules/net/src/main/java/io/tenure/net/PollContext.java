package io.tenure.net;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.util.concurrent.Ticker;
import io.tenure.loop.Watch.Sleep;

/** Tells one of Netty's handlers whether it may wait, and until when. */
final class PollContext implements IoHandlerContext {
  /** Null if the poll must not wait. */
  private Sleep sleep;

  private long servedNanos;

  /** Returns the number of sockets that were ready. With a sleep of null it does not wait. */
  int run(IoHandler handler, Sleep sleep) {
    this.sleep = sleep;
    servedNanos = 0;
    return handler.run(this);
  }

  /** For how long the last run served sockets, without its wait. */
  long servedNanos() {
    return servedNanos;
  }

  @Override
  public boolean canBlock() {
    return sleep != null && sleep.mayGoOn();
  }

  @Override
  public long delayNanos(long ignoredNanos) {
    return sleep == null ? 0 : Math.max(1, sleep.deadlineNanos() - System.nanoTime());
  }

  @Override
  public long deadlineNanos() {
    return sleep == null ? -1 : sleep.deadlineNanos() - Ticker.systemTicker().initialNanoTime();
  }

  @Override
  public boolean shouldReportActiveIoTime() {
    return true;
  }

  @Override
  public void reportActiveIoTime(long nanos) {
    servedNanos += nanos;
  }
}
