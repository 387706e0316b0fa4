package io.tenure.net;

import com.google.protobuf.ByteString;

/**
 * Bytes that make a frame fill whole packets.
 *
 * <p>A route can drop large packets and pass small ones, which is known as an MTU black hole.
 * Heartbeats then say that all is well while no data moves. So whatever has to prove a route is
 * padded: hellos, the probes for a relay, and a question on each connection that is still heard
 * while another to the same peer has stalled. TCP lets nothing overtake those bytes, so on such a
 * route all connections fall silent, and it is handled like any other cut.
 */
final class Padding {
  /** Two full packets on Ethernet. With it a hello is still within its limit. */
  static final ByteString BYTES = ByteString.copyFrom(new byte[3000]);

  private Padding() {}
}
