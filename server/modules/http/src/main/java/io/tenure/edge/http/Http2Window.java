package io.tenure.edge.http;

import static io.netty.handler.codec.http2.Http2Error.FLOW_CONTROL_ERROR;

import io.netty.handler.codec.http2.Http2Exception;

/**
 * The flow control of one stream of HTTP/2, or with the id 0 of its connection.
 *
 * <p>Only sending is limited by it. What arrives is taken at once, and counts toward the edge's
 * memory as it does over HTTP/1.1. So the client's window is merely renewed.
 */
final class Http2Window {
  /** The largest body takes no further round trip. */
  static final int RECEIVING_BYTES = 2 * Inputs.MAX_BODY_BYTES;

  private final int id;
  private int bytes;
  private int receivedBytes;

  Http2Window(int id, int bytes) {
    this.id = id;
    this.bytes = bytes;
  }

  /** How much may be sent. A change of the settings can make it negative. */
  int bytes() {
    return bytes;
  }

  void use(int sentBytes) {
    bytes -= sentBytes;
  }

  void widen(int moreBytes) throws Http2Exception {
    if ((long) bytes + moreBytes > Integer.MAX_VALUE) {
      // For the id 0 this is an error of the connection.
      throw Http2Exception.streamError(id, FLOW_CONTROL_ERROR, "the window is too large");
    }
    bytes += moreBytes;
  }

  void received(int moreBytes, Http2Output output) {
    receivedBytes += moreBytes;
    if (receivedBytes > RECEIVING_BYTES / 2) {
      output.widenWindow(id, receivedBytes);
      receivedBytes = 0;
    }
  }
}
