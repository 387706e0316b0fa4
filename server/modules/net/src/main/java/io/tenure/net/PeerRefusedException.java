package io.tenure.net;

import io.netty.handler.codec.DecoderException;

/** Ends a connection whose other end cannot, or may not, take part. The message says why. */
final class PeerRefusedException extends DecoderException {
  private static final long serialVersionUID = 1;

  PeerRefusedException(String reason) {
    super(reason);
  }
}
