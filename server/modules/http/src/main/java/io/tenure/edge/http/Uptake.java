package io.tenure.edge.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.tenure.net.Sockets;

/**
 * Shows that a slow client is reading although no write ends. The kernel holds some MiB for a
 * connection, and takes no more until much of that has left.
 */
final class Uptake {
  private Uptake() {}

  /**
   * A number that changes as the client takes what waits for it, and not as more is written. The
   * channel is a connection, or one stream of HTTP/2.
   */
  static long markOf(Channel channel) {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    if (unsent == null || unsent.isEmpty()) {
      return 0;
    } else if (channel instanceof StreamChannel stream) {
      // A stream that its client leaves without a window gains nothing by the others' packets.
      return unsent.currentProgress()
          + (stream.hasWindow() ? Sockets.packetCounts(stream.parent()).delivered() : 0);
    }
    return unsent.currentProgress() + Sockets.packetCounts(channel).delivered();
  }
}
