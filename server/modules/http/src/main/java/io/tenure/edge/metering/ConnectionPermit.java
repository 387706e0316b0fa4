package io.tenure.edge.metering;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;

/**
 * A connection's share of the heap, as the port's guard counts it. It lasts until the connection
 * has closed and nothing keeps it in memory, as a socket's unanswered calls do. It belongs to the
 * connection's loop.
 */
public final class ConnectionPermit {
  private static final AttributeKey<ConnectionPermit> KEY = AttributeKey.valueOf("permit");

  private final Runnable giveBack;

  /** The open connection is the first. */
  private int holders = 1;

  private ConnectionPermit(Runnable giveBack) {
    this.giveBack = giveBack;
  }

  public static void grant(Channel channel, Runnable giveBack) {
    var permit = new ConnectionPermit(giveBack);
    channel.attr(KEY).set(permit);
    channel.closeFuture().addListener(_ -> permit.addHolders(-1));
  }

  /** A channel that no guard has admitted gets one that counts nowhere. */
  public static ConnectionPermit of(Channel channel) {
    return channel.hasAttr(KEY) ? channel.attr(KEY).get() : new ConnectionPermit(() -> {});
  }

  /** A negative number takes holders away. Once it has been given back, it stays so. */
  public void addHolders(int count) {
    if (holders > 0) {
      holders += count;
      if (holders == 0) {
        giveBack.run();
      }
    }
  }
}
